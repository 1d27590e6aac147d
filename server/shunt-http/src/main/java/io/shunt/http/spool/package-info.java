/** A gateway's unconfirmed scans, on disk. */
@NullMarked
package io.shunt.http.spool;

import org.jspecify.annotations.NullMarked;
