/**
 * Sends the history of slices to shard servers and live books. The sequencer only publishes its position. The thread
 * {@code feed} owns the subscribers and extracts the newest records, {@code feed-scan} threads extract older ones, and
 * each connection's loop assembles its pages.
 */
@NullMarked
package io.ruthven.server.feed;

import org.jspecify.annotations.NullMarked;
