/** What the systems that Shunt is compared with have in common. */
@NullMarked
package io.shunt.bench.peer;

import org.jspecify.annotations.NullMarked;
