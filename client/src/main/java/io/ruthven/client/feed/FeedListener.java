package io.ruthven.client.feed;

import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Response.Failure;

/** Receives the pages of a {@link FeedSubscription}, on its event loop. */
public interface FeedListener {
    /**
     * Receives a complete page of committed commands, which continues the previous one and advances the position. Its
     * bytes never change, so other threads may decode its sections later.
     *
     * @return false to receive no page until {@link FeedSubscription#resume}
     */
    boolean onPage(FeedPage page);

    /**
     * The subscription has ended, and repeating it would not help. The code is {@code HISTORY_CONFLICT} if the log lacks
     * its watermark, {@code NOT_FOUND} for deleted history, and {@code FAILED_PRECONDITION} before version 4.
     */
    void onFailure(Failure failure);
}
