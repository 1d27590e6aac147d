/** Runs the read, score and join stages of fragments, earliest deadline first. */
@NullMarked
package io.shunt.worker;

import org.jspecify.annotations.NullMarked;
