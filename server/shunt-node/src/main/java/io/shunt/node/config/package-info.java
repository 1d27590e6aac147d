/** The cluster file, from which every node boots. */
@NullMarked
package io.shunt.node.config;

import org.jspecify.annotations.NullMarked;
