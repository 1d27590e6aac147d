/** The state machines of running queries and of their remote tasks. Only the event loop calls them. */
@NullMarked
package io.shunt.query.execution;

import org.jspecify.annotations.NullMarked;
