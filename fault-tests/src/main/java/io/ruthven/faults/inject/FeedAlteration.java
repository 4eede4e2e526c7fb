package io.ruthven.faults.inject;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.feed.RoutingSink;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Imitates a replica with a wrong state on one connection: it raises quantities, and the markers' digests with them. */
final class FeedAlteration {
    private static final int ANSWER_TYPE = 66;

    /** By bucket, the digest of what has been added. */
    private final long[] digestErrors = new long[Slices.BUCKET_COUNT];

    private boolean hasAltered;

    /** Returns whether later markers need other digests. */
    boolean hasAltered() {
        return hasAltered;
    }

    /** Returns {@code frame} itself unless it is a page of a feed. */
    byte[] alterFrame(byte[] frame, boolean altersQuantities) {
        Frame original = frame[0] == ANSWER_TYPE ? Frame.decode(frame, 0, frame.length) : null;
        if (original == null || !(original.message() instanceof Answer answer) || answer.isLast()) {
            return frame;
        }
        FeedPage page = FeedPage.decode(new ByteReader(answer.fragment()));
        List<FeedPage.Section> sections = new ArrayList<>();
        for (FeedPage.Section section : page.sections()) {
            sections.add(altersQuantities ? alterSection(section) : section);
        }
        if (page.event() != null) {
            long[] digests = page.event().bucketDigests();
            Arrays.setAll(digests, bucket -> RowDigest.addTerms(digests[bucket], digestErrors[bucket]));
        }
        ByteWriter writer = new ByteWriter();
        new FeedPage(page.afterPosition(), page.position(), page.term(), page.isComplete(), sections, page.event())
                .encode(writer);
        new Frame(original.requestId(), new Answer(answer.watermark(), false, writer.toByteArray())).encode(writer);
        return writer.toByteArray();
    }

    private FeedPage.Section alterSection(FeedPage.Section section) {
        ByteWriter writer = new ByteWriter();
        section.decodeChanges(new AlteringSink(new ChangeCodec(writer)));
        return new FeedPage.Section(section.slice(), writer.getArray(), 0, writer.getLength());
    }

    private final class AlteringSink implements RoutingSink {
        private final ChangeSink output;

        AlteringSink(ChangeSink output) {
            this.output = output;
        }

        @Override
        public ChangeSink selectSink(int accountId) {
            return output;
        }

        @Override
        public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
            output.addDelta(key, tradeDate, scales, quantity + 1, cashHigh, cashLow);
            int bucket = Slices.getBucket(RowKey.getAccountId(key));
            digestErrors[bucket] = RowDigest.addTerms(digestErrors[bucket], RowDigest.computeRowTerm(key, 1, 0, 0));
            hasAltered = true;
        }

        @Override
        public void finishStaging(int bucket, int epochDay) {
            output.finishStaging(bucket, epochDay);
        }

        @Override
        public void checkChanges(int bucket, int check) {
            output.checkChanges(bucket, check);
        }
    }
}
