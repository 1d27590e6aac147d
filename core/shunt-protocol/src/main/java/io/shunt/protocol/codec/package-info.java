/** Conversions between the API's types and their wire and stored forms. */
@NullMarked
package io.shunt.protocol.codec;

import org.jspecify.annotations.NullMarked;
