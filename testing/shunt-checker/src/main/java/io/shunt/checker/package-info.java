/** Checks client histories against the promises P1 to P8, with a matcher that shares no code with the engine. */
@NullMarked
package io.shunt.checker;

import org.jspecify.annotations.NullMarked;
