/** Callers that send the load through the HTTP API. */
@NullMarked
package io.shunt.bench.http;

import org.jspecify.annotations.NullMarked;
