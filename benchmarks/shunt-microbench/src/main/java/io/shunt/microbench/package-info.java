/** JMH benchmarks of the rule index. docs/rules.md has the command and the results. */
@NullMarked
package io.shunt.microbench;

import org.jspecify.annotations.NullMarked;
