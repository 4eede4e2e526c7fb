package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;

/** The root of a cut has another slice count than its download assumed, because a migration to shard servers lies between. */
final class SliceCountException extends RequestFailedException {
    private static final long serialVersionUID = 1;

    private final int sliceCount;

    SliceCountException(CutRoot root, int expectedCount) {
        super(
                ErrorCode.UNAVAILABLE,
                "cut " + root.position() + " has " + root.slices().size() + " slices, expected " + expectedCount);
        sliceCount = root.slices().size();
    }

    int getSliceCount() {
        return sliceCount;
    }
}
