/** JMH benchmarks of the rule index. docs/benchmarking.md has the command. */
@NullMarked
package io.shunt.microbench;

import org.jspecify.annotations.NullMarked;
