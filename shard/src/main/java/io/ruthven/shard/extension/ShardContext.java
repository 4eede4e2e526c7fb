package io.ruthven.shard.extension;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.server.settings.ShardSettings;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What a registered shard server offers to its extensions. All methods must be called on the client's loop. */
public interface ShardContext {
    /** Returns the client that has the credential of this server. It also provides the loop and the platform. */
    RuthvenClient getClient();

    RegisterShard getRegistration();

    ShardSettings getSettings();

    int getSliceCount();

    /** Returns the position that all served copies have reached. */
    Watermark getAppliedWatermark();

    /** Returns whether the server has yet to apply the position at which it registered. */
    boolean isReplaying();

    /** Returns why this server does not serve {@code slice} now, or null if it does. The assignment can change. */
    @Nullable
    Failure findRefusal(int slice);

    /** Returns the slices without a refusal. */
    List<Integer> listServedSlices();

    /** Stops serving and reloads the copy of {@code slice} that was wrong at {@code position}, unless it has been replaced since. */
    void rejectCopy(int slice, long position, String cause);

    /**
     * Runs {@code reader} on the row thread of {@code slice}, with the copy and its watermark, once that is at least
     * {@code minPosition}. Otherwise it fails {@code responder}: if the slice is not served, or after 5 s. The caller
     * compares the terms.
     */
    void readCopy(int slice, long minPosition, Responder responder, BiConsumer<Watermark, Slice> reader);
}
