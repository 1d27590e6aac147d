/** Records who changed what. See journal/decisions/audit-trail.md. */
@NullMarked
package io.shunt.catalog.audit;

import org.jspecify.annotations.NullMarked;
