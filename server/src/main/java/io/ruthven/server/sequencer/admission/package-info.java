/** Takes submissions from the session loops into log entries, and returns their results. */
@NullMarked
package io.ruthven.server.sequencer.admission;

import org.jspecify.annotations.NullMarked;
