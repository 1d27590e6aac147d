/** Compares the reports of several runs, as table rows and as a self-contained HTML page. */
@NullMarked
package io.shunt.bench.page;

import org.jspecify.annotations.NullMarked;
