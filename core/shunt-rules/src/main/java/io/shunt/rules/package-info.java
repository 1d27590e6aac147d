/** Validates rules and matches scans against them, as docs/rules.md defines. */
@NullMarked
package io.shunt.rules;

import org.jspecify.annotations.NullMarked;
