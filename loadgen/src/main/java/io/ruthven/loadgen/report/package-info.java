/** Results as named figures, and as a latency chart in SVG and HTML. Owns no thread. */
@NullMarked
package io.ruthven.loadgen.report;

import org.jspecify.annotations.NullMarked;
