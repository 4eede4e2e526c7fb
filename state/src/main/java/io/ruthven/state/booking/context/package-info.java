/** What every booking rule reads and changes: the catalogs, the row guard and the history. Runs on the sequencer. */
@NullMarked
package io.ruthven.state.booking.context;

import org.jspecify.annotations.NullMarked;
