/** The demonstration on a real cluster. */
@NullMarked
package io.shunt.cli.demo;

import org.jspecify.annotations.NullMarked;
