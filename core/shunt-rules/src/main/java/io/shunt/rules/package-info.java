/** Validates rules and matches scans against them, as docs/matching.md defines. */
@NullMarked
package io.shunt.rules;

import org.jspecify.annotations.NullMarked;
