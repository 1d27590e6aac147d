/** The decision to replace a running task. Each trigger has one rule. */
@NullMarked
package io.shunt.query.replan;

import org.jspecify.annotations.NullMarked;
