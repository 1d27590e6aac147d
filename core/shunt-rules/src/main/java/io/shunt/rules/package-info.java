/** Validates rules and matches scans against them, as docs/matching-specification.md defines. */
@NullMarked
package io.shunt.rules;

import org.jspecify.annotations.NullMarked;
