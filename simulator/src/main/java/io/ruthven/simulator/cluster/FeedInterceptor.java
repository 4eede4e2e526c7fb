package io.ruthven.simulator.cluster;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.feed.RoutingSink;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Alters the feed pages that reach one shard server, as a defect in their source would. */
public final class FeedInterceptor implements FrameInterceptor {
    /** Each affects every change of the accounts with odd IDs, so servers that receive the same pages still agree. */
    public enum Alteration {
        QUANTITY,
        CASH,
        REPEATED_DELTA,
        /** Also forges the row digests of markers. */
        QUANTITY_AND_DIGEST,
        LOST_DELTA,
        ACCOUNT_NAME,
        ROW_OF_ZEROS,
        TRADE_DATE,
        SCALES
    }

    private static final int UNDEFINED_INSTRUMENT_ID = 999_999;
    private static final int ANSWER_TYPE = 66;
    private static final int HANDSHAKE_FRAME_COUNT = 2;

    private final Trace trace;

    /** By bucket, the digest of what {@link Alteration#QUANTITY_AND_DIGEST} has added. */
    private final long[] digestErrors = new long[Slices.BUCKET_COUNT];

    private @Nullable Alteration alteration;
    private boolean hasAltered;
    private boolean dropsChecks;
    private long nextQuantityError;

    FeedInterceptor(Trace trace) {
        this.trace = trace;
    }

    /** Null ends the alteration. */
    public void setAlteration(@Nullable Alteration alteration) {
        this.alteration = alteration;
    }

    /** Imitates a source whose change digests agree with its altered changes, so that only the log can refuse them. */
    public void dropChangeChecks() {
        dropsChecks = true;
    }

    /** Adds the modulus of the row digest to the next quantity. No digest shows that, so only other copies can. */
    public void addModulusToNextQuantity() {
        addToNextQuantity(RowDigest.MODULUS);
    }

    /** Adds no further delta, so the change digest does not show {@code error}. */
    public void addToNextQuantity(long error) {
        nextQuantityError = error;
        hasAltered = true;
    }

    /** Returns whether a running process may have received an altered change. */
    public boolean hasAltered() {
        return hasAltered;
    }

    void clearAlteredFlag() {
        hasAltered = false;
        Arrays.fill(digestErrors, 0);
    }

    @Override
    public void interceptFrame(SentFrame frame, Consumer<byte[]> socket) {
        byte[] bytes = frame.bytes();
        boolean isPage = frame.index() >= HANDSHAKE_FRAME_COUNT
                && frame.senderThread().startsWith("bulk")
                && bytes[0] == ANSWER_TYPE;
        if (!isPage || (alteration == null && !hasAltered)) {
            socket.accept(bytes);
            return;
        }
        Frame original = Frame.decode(bytes, 0, bytes.length);
        Answer answer = (Answer) original.message();
        if (answer.isLast()) {
            // A feed has no last answer.
            socket.accept(bytes);
            return;
        }
        if (alteration == null && frame.index() == HANDSHAKE_FRAME_COUNT) {
            // A new subscription, such as that of a reloaded copy, gets the true digests.
            Arrays.fill(digestErrors, 0);
        }
        ByteWriter writer = new ByteWriter();
        alterPage(FeedPage.decode(new ByteReader(answer.fragment()))).encode(writer);
        new Frame(original.requestId(), new Answer(answer.watermark(), answer.isLast(), writer.toByteArray()))
                .encode(writer);
        socket.accept(writer.toByteArray());
    }

    private FeedPage alterPage(FeedPage page) {
        List<FeedPage.Section> sections = new ArrayList<>();
        for (FeedPage.Section section : page.sections()) {
            ByteWriter writer = new ByteWriter();
            section.decodeChanges(new AlteringSink(new ChangeCodec(writer)));
            sections.add(new FeedPage.Section(section.slice(), writer.getArray(), 0, writer.getLength()));
        }
        if (page.event() != null) {
            long[] digests = page.event().bucketDigests();
            Arrays.setAll(digests, bucket -> RowDigest.addTerms(digests[bucket], digestErrors[bucket]));
        }
        return new FeedPage(
                page.afterPosition(), page.position(), page.term(), page.isComplete(), sections, page.event());
    }

    private boolean tryAlter(int accountId, Alteration candidate) {
        if (alteration != candidate || accountId % 2 == 0) {
            return false;
        }
        hasAltered = true;
        trace.countEvent(ShardCounter.CHANGE_ALTERED);
        trace.countEvent(candidate);
        return true;
    }

    private long takeQuantityError() {
        long error = nextQuantityError;
        nextQuantityError = 0;
        return error;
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
            int accountId = RowKey.getAccountId(key);
            if (tryAlter(accountId, Alteration.LOST_DELTA)) {
                return;
            }
            output.addDelta(
                    key,
                    tryAlter(accountId, Alteration.TRADE_DATE) ? tradeDate + 1 : tradeDate,
                    tryAlter(accountId, Alteration.SCALES) ? scales + 1 : scales,
                    quantity + takeQuantityError(),
                    cashHigh,
                    cashLow);
            if (tryAlter(accountId, Alteration.ROW_OF_ZEROS)) {
                output.addDelta(RowKey.pack(accountId, UNDEFINED_INSTRUMENT_ID), tradeDate, scales, 0, 0, 0);
            } else if (tryAlter(accountId, Alteration.REPEATED_DELTA)) {
                output.addDelta(key, tradeDate, scales, quantity, cashHigh, cashLow);
            } else if (tryAlter(accountId, Alteration.CASH)) {
                output.addDelta(key, tradeDate, scales, 0, 1, 0);
            } else if (tryAlter(accountId, Alteration.QUANTITY)) {
                output.addDelta(key, tradeDate, scales, 1, 0, 0);
            } else if (tryAlter(accountId, Alteration.QUANTITY_AND_DIGEST)) {
                output.addDelta(key, tradeDate, scales, 1, 0, 0);
                int bucket = Slices.getBucket(accountId);
                digestErrors[bucket] = RowDigest.addTerms(digestErrors[bucket], RowDigest.computeRowTerm(key, 1, 0, 0));
            }
        }

        @Override
        public void putAccount(Account account) {
            output.putAccount(
                    tryAlter(account.id(), Alteration.ACCOUNT_NAME)
                            ? new Account(account.id(), "altered", account.desk())
                            : account);
        }

        @Override
        public void finishStaging(int bucket, int epochDay) {
            output.finishStaging(bucket, epochDay);
        }

        @Override
        public void checkChanges(int bucket, int check) {
            if (!dropsChecks || check == ChangeDigests.START_CHECK) {
                output.checkChanges(bucket, check);
            }
        }
    }
}
