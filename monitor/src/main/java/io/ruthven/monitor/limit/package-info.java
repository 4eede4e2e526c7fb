/** The limits file, and the sums and statuses of its limits. The thread that owns the book also owns those. */
@NullMarked
package io.ruthven.monitor.limit;

import org.jspecify.annotations.NullMarked;
