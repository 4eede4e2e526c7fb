/** How the leader moves the copies of slices between shard servers. It runs on the sequencer. */
@NullMarked
package io.ruthven.server.sequencer.placement;

import org.jspecify.annotations.NullMarked;
