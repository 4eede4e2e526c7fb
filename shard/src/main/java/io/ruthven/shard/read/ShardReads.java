package io.ruthven.shard.read;

import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import org.jspecify.annotations.Nullable;

/** Routes the reads of a shard server. */
public final class ShardReads implements ShardExtension {
    private final AccountReads accountReads;
    private final MarkedReads markedReads;

    public ShardReads(ShardContext context, CopyVerifier verifier) {
        String serverName = "shard server " + context.getRegistration().shardId();
        accountReads = new AccountReads(context, verifier, serverName);
        markedReads = new MarkedReads(context, verifier, serverName);
    }

    @Override
    public @Nullable EventTask startEvent(Watermark watermark, FeedEvent event) {
        return event.command() instanceof MarkRead marker ? markedReads.startRead(watermark, marker) : null;
    }

    @Override
    public boolean handleRequest(Request request, Responder responder) {
        if (request instanceof Request.Read read && read.query() instanceof Query.Positions positions) {
            accountReads.answerRead(positions, read.barrier().minimum(), responder);
        } else if (request instanceof Request.Read read && read.query() instanceof Query.ReadPages pages) {
            markedReads.answerPages(pages, responder);
        } else {
            return false;
        }
        return true;
    }

    @Override
    public void onApplied() {
        accountReads.recordApplied();
    }
}
