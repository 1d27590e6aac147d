/** The Java client. Start with {@link io.shunt.client.ShuntClient#connect}. */
@NullMarked
package io.shunt.client;

import org.jspecify.annotations.NullMarked;
