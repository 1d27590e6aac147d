/** The HTTP API and the web console, served through a {@link io.shunt.client.ShuntClient}. */
@NullMarked
package io.shunt.http;

import org.jspecify.annotations.NullMarked;
