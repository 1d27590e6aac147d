/** Runs scorers apart from the event loop and from each other's rows. */
@NullMarked
package io.shunt.worker.scoring;

import org.jspecify.annotations.NullMarked;
