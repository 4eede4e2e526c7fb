/** Follows the feed of some slices through failover. A subscription runs on the event loop that it is given. */
@NullMarked
package io.ruthven.client.feed;

import org.jspecify.annotations.NullMarked;
