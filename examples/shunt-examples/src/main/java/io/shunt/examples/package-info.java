/** Examples for integrators. They use only the public API. */
@NullMarked
package io.shunt.examples;

import org.jspecify.annotations.NullMarked;
