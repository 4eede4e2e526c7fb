/** The connections between voters, and the actions that follow from their statuses. Runs on the sequencer. */
@NullMarked
package io.ruthven.server.sequencer.peer;

import org.jspecify.annotations.NullMarked;
