/** Bearer tokens and their rate limits. */
@NullMarked
package io.shunt.protocol.auth;

import org.jspecify.annotations.NullMarked;
