/** The rows and reference data of the monitor, and their exact sums. One thread changes them, and scans run in parallel while it waits. */
@NullMarked
package io.ruthven.monitor.book;

import org.jspecify.annotations.NullMarked;
