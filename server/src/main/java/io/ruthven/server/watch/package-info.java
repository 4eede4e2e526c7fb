/** The leader's part of watches: it requests rows from the shard servers, and logs equal answers. Runs on the sequencer. */
@NullMarked
package io.ruthven.server.watch;

import org.jspecify.annotations.NullMarked;
