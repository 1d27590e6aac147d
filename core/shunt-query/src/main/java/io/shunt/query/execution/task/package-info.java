/** Tasks that run on other nodes, and the health of those nodes. */
@NullMarked
package io.shunt.query.execution.task;

import org.jspecify.annotations.NullMarked;
