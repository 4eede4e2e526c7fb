package io.ruthven.shard.extension;

import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Watermark;
import org.jspecify.annotations.Nullable;

/** A feature of a registered shard server. All methods run on the loop of {@link ShardContext#getClient}. */
public interface ShardExtension {
    /**
     * Receives each event of the feed once, in log order, also during a replay. The row threads may still be applying
     * earlier pages.
     *
     * @return null if the event needs no access to the copies
     */
    default @Nullable EventTask startEvent(Watermark watermark, FeedEvent event) {
        return null;
    }

    /** Returns false if {@code request} belongs to another extension. */
    default boolean handleRequest(Request request, Responder responder) {
        return false;
    }

    /** Runs whenever {@link ShardContext#getAppliedWatermark} has advanced, after {@link EventTask#finishEvent}. */
    default void onApplied() {}
}
