/** Writes and searches the JSON Lines log of the verdicts that a coordinator returned. */
@NullMarked
package io.shunt.decisionlog;

import org.jspecify.annotations.NullMarked;
