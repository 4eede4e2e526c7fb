package io.ruthven.shard;

import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import io.ruthven.shard.read.CopyVerifier;
import io.ruthven.shard.read.ShardReads;
import io.ruthven.shard.watch.WatchReporter;
import java.util.ArrayList;
import java.util.List;

/** Lists the extensions of a shard server. */
final class ShardExtensions {
    private ShardExtensions() {}

    /** A constructor may call only those methods of {@code context} that return constants. */
    static List<ShardExtension> createExtensions(ShardContext context) {
        List<ShardExtension> extensions = new ArrayList<>();
        CopyVerifier verifier = new CopyVerifier(context);
        extensions.add(verifier);
        extensions.add(new CutSummaries(context, verifier));
        extensions.add(new ShardReads(context, verifier));
        extensions.add(new WatchReporter(context));
        return extensions;
    }
}
