/** The operators' commands: clusters, nodes, tokens and the catalog. */
@NullMarked
package io.shunt.cli.cluster;

import org.jspecify.annotations.NullMarked;
