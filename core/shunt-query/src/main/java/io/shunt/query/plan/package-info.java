/** Immutable plans: what a query computes, and how a sweep divides among coordinators. */
@NullMarked
package io.shunt.query.plan;

import org.jspecify.annotations.NullMarked;
