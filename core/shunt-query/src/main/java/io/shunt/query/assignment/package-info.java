/** Which coordinator loop is the home of each replica group, and which workers it uses. */
@NullMarked
package io.shunt.query.assignment;

import org.jspecify.annotations.NullMarked;
