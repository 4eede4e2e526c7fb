package io.ruthven.simulator;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.platform.FrameInterceptor.SentFrame;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Damages the feed of one live book: the next page with changes, or the following markers. */
final class FeedDamage implements FrameInterceptor {
    enum Kind {
        QUANTITY,
        CASH,
        CASH_HIGH_WORD,
        /** The totals of the account and of the slice stay right. */
        QUANTITY_IN_ANOTHER_ROW,
        REPEATED_CHANGES,
        LOST_CHANGES,
        CHANGES_IN_ANOTHER_SLICE,
        TRUNCATED_CHANGES,
        REMOVED_ROW,
        REMOVAL_OF_A_MISSING_ROW,
        EXTRA_ZERO_ROW,
        ACCOUNT_NAME,
        ACCOUNT_ATTRIBUTE,
        /** The markers agree with the damaged rows, as they would if their source had computed a wrong amount. */
        QUANTITY_AND_MARKER_DIGEST,
        MARKER_DIGEST,
        LOST_MARKER,
        LOST_PAGE,
        REPEATED_PAGE;

        /** Returns whether the book must notice a divergence. The others leave its rows right. */
        boolean causesDivergence() {
            return compareTo(LOST_MARKER) < 0;
        }
    }

    private static final int ANSWER_TYPE = 66;
    private static final int HANDSHAKE_FRAME_COUNT = 2;
    private static final int UNUSED_INSTRUMENT_ID = 999_999;

    private final long[] digestErrors = new long[Slices.BUCKET_COUNT];
    private @Nullable Kind pendingKind;
    private boolean dropsNextMarker;
    private int damageCount;

    void scheduleDamage(Kind kind) {
        pendingKind = kind;
    }

    int getDamageCount() {
        return damageCount;
    }

    /** Ends the forging of markers. */
    void clearDigestErrors() {
        Arrays.fill(digestErrors, 0);
    }

    @Override
    public void interceptFrame(SentFrame frame, Consumer<byte[]> socket) {
        byte[] bytes = frame.bytes();
        Frame original = frame.index() >= HANDSHAKE_FRAME_COUNT
                        && frame.senderThread().startsWith("bulk")
                        && bytes[0] == ANSWER_TYPE
                ? Frame.decode(bytes, 0, bytes.length)
                : null;
        if (original == null || !(original.message() instanceof Response.Answer answer) || answer.isLast()) {
            socket.accept(bytes);
            return;
        }
        for (FeedPage page : damagePage(FeedPage.decode(new ByteReader(answer.fragment())))) {
            ByteWriter writer = new ByteWriter();
            page.encode(writer);
            new Frame(original.requestId(), new Response.Answer(answer.watermark(), false, writer.toByteArray()))
                    .encode(writer);
            socket.accept(writer.toByteArray());
        }
    }

    private List<FeedPage> damagePage(FeedPage page) {
        List<FeedPage.Section> sections = new ArrayList<>(page.sections());
        Kind kind = pendingKind;
        FirstDelta delta = new FirstDelta();
        if (kind != null && !sections.isEmpty()) {
            sections.get(0).decodeChanges(delta.asSink());
        }
        if (kind != null && delta.key != 0) {
            pendingKind = null;
            damageCount++;
            if (kind == Kind.LOST_PAGE || kind == Kind.REPEATED_PAGE) {
                return kind == Kind.LOST_PAGE ? List.of() : List.of(page, page);
            }
            sections.set(0, damageSection(kind, sections.get(0), delta.key, delta.scales));
        }
        FeedEvent event = page.event();
        if (event != null && event.isMarker()) {
            long[] digests = event.bucketDigests();
            Arrays.setAll(digests, bucket -> RowDigest.addTerms(digests[bucket], digestErrors[bucket]));
            if (dropsNextMarker && event.command() instanceof CreateCut) {
                dropsNextMarker = false;
                event = null;
            }
        }
        return List.of(
                new FeedPage(page.afterPosition(), page.position(), page.term(), page.isComplete(), sections, event));
    }

    private FeedPage.Section damageSection(Kind kind, FeedPage.Section section, long key, int scales) {
        ByteWriter writer = new ByteWriter().writeRaw(section.array(), section.offset(), section.length());
        ChangeSink sink = new ChangeCodec(writer);
        int accountId = RowKey.getAccountId(key);
        long missingKey = RowKey.pack(accountId, UNUSED_INSTRUMENT_ID);
        switch (kind) {
            case QUANTITY, QUANTITY_AND_MARKER_DIGEST -> sink.addDelta(key, 0, scales, 1, 0, 0);
            case CASH -> sink.addDelta(key, 0, scales, 0, 0, 1);
            case CASH_HIGH_WORD -> sink.addDelta(key, 0, scales, 0, 1, 0);
            case QUANTITY_IN_ANOTHER_ROW -> {
                sink.addDelta(key, 0, scales, -1, 0, 0);
                sink.addDelta(key + 1, 0, scales, 1, 0, 0);
            }
            case REPEATED_CHANGES -> writer.writeRaw(section.array(), section.offset(), section.length());
            case LOST_CHANGES -> writer.clear();
            case TRUNCATED_CHANGES -> writer.setLength(writer.getLength() - 1);
            case REMOVED_ROW -> sink.removeRow(key);
            case REMOVAL_OF_A_MISSING_ROW -> sink.removeRow(missingKey);
            case EXTRA_ZERO_ROW -> sink.addDelta(missingKey, 0, scales, 0, 0, 0);
            case ACCOUNT_NAME -> sink.putAccount(new Account(accountId, "damaged", ""));
            case ACCOUNT_ATTRIBUTE ->
                sink.setAttributes(accountId, new Attributes(List.of(new Attributes.Entry(15, "damaged"))));
            case LOST_MARKER -> dropsNextMarker = true;
            case CHANGES_IN_ANOTHER_SLICE, MARKER_DIGEST, LOST_PAGE, REPEATED_PAGE -> {}
        }
        if (kind == Kind.QUANTITY_AND_MARKER_DIGEST || kind == Kind.MARKER_DIGEST) {
            int bucket = Slices.getBucket(accountId);
            digestErrors[bucket] = RowDigest.addTerms(digestErrors[bucket], RowDigest.computeRowTerm(key, 1, 0, 0));
        }
        int slice = section.slice() ^ (kind == Kind.CHANGES_IN_ANOTHER_SLICE ? 1 : 0);
        return new FeedPage.Section(slice, writer.getArray(), 0, writer.getLength());
    }

    /** Finds the first change of a row's amounts. */
    private static final class FirstDelta {
        long key;
        int scales;

        ChangeSink asSink() {
            return (ChangeSink) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ChangeSink.class}, (proxy, method, arguments) -> {
                        if (key == 0 && method.getName().equals("addDelta")) {
                            key = (Long) arguments[0];
                            scales = (Integer) arguments[2];
                        }
                        return null;
                    });
        }
    }
}
