/** The server process of one node: real threads, sockets and files around the assembled components. */
@NullMarked
package io.shunt.node.server;

import org.jspecify.annotations.NullMarked;
