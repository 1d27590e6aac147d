/** Decides when a running query changes its plan or moves a task. */
@NullMarked
package io.shunt.query.replan;

import org.jspecify.annotations.NullMarked;
