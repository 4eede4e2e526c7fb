/** What one simulation records about itself: coverage counters and, on request, a log in virtual time. */
@NullMarked
package io.ruthven.simulator.trace;

import org.jspecify.annotations.NullMarked;
