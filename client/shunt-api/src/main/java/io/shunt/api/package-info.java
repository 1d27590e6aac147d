/** The types that callers, scorers and every node share. */
@NullMarked
package io.shunt.api;

import org.jspecify.annotations.NullMarked;
