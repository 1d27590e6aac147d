/** The workload file: its model and its parser. */
@NullMarked
package io.shunt.workload;

import org.jspecify.annotations.NullMarked;
