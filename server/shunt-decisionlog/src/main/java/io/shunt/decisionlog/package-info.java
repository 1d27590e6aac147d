/** Records a coordinator's verdicts, and ships the records to replica groups. See docs/decisions.md. */
@NullMarked
package io.shunt.decisionlog;

import org.jspecify.annotations.NullMarked;
