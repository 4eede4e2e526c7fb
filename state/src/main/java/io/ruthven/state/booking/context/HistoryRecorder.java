package io.ruthven.state.booking.context;

import static io.ruthven.state.history.PreloadedRecords.BOOKING_REVISION;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.history.BatchScales;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.FillTrailer;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.ChainUpdate;
import io.ruthven.state.history.EntryAnnotation;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PreloadedRecords;
import io.ruthven.state.prepare.AmendmentEffects;
import io.ruthven.state.prepare.EncodedBooking;
import io.ruthven.state.prepare.FillEffects;
import io.ruthven.state.prepare.PreparedAmendment;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.PreparedBooking;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes and finds typed records in the fill history, at the current log position. */
public final class HistoryRecorder {
    /** The key of a reversed booking's identity and this revision holds the position of the reversal. */
    private static final int REVERSAL_REVISION = 1;

    /** The trade date of records that no booking owns. */
    private static final int NO_DATE = 0;

    /** Keeps the longest command with its principal within one record. */
    private static final int MAX_PRINCIPAL_LENGTH = 100;

    private static final EncodedChanges NO_CHANGES = new EncodedChanges();

    /** The key and the value of a record of chain state that is not yet in the history. */
    private record BufferedChain(FillId id, int revision, int keyLength, byte[] bytes) {}

    private final FillHistory history;
    private final LogState log;
    private final Supplier<long[]> bucketDigests;
    private final ByteWriter record = new ByteWriter();
    private final long[] prefetchedHashes = new long[4];
    private final RecentFills recentFills = new RecentFills();
    private final List<BufferedChain> bufferedChains = new ArrayList<>();
    private boolean isBuffering;
    private int maxEpochDay = NO_DATE;
    private long lastMarkerPosition;
    private @Nullable PreloadedRecords preloadedRecords;

    /** Null unless shard servers hold the rows. They get each record before the history does. */
    private @Nullable ChangeDigests changeDigests;

    private final ChangeExtractor extractor = new ChangeExtractor();
    private final HistoryRecord appended = new HistoryRecord();

    public HistoryRecorder(FillHistory history, LogState log, Supplier<long[]> bucketDigests) {
        this.bucketDigests = bucketDigests;
        this.history = history;
        this.log = log;
    }

    /** Makes every later record update {@code digests}, unless that is null. */
    public void setChangeDigests(@Nullable ChangeDigests digests) {
        changeDigests = digests;
    }

    /** Records a command that reserved no identity: an administrative command, or a booking that was not applied. */
    public void recordCommand(Command command, Result result, String principal) {
        recordCommand(command, result, principal, NO_CHANGES);
    }

    /** Only the first chunk of {@code namedRows} is recorded. */
    public void recordCommand(Command command, Result result, String principal, EncodedChanges namedRows) {
        for (Command member : command instanceof Group group ? group.members() : List.of(command)) {
            boolean isMarker =
                    result.status() == Status.APPLIED && FeedEvent.isMarkerType(member.getType()) && isSelfContained();
            if (isMarker && changeDigests != null) {
                recordChangeChecks(changeDigests);
            }
            record.clear();
            writeEntryHead(member, result, principal);
            HistoryEntry.writeTail(record, namedRows, 0, false);
            if (isMarker) {
                Arrays.stream(bucketDigests.get()).forEach(record::writeLong);
                lastMarkerPosition = log.getPosition();
            }
            appendRecord(NO_DATE, 0);
        }
    }

    /** Does {@link #recordCommand} for a fill, or a group of only that fill, without decoding it. */
    public void recordEncodedFill(PreparedBatch batch, int fillIndex, Result result, String principal) {
        record.clear();
        HistoryEntry.writeOrigin(record, log.getTimestampMicros(), truncatePrincipal(principal));
        int bodyLength = batch.getFills().getBodyLength(fillIndex);
        record.writeVarLong(1L + bodyLength).writeByte(CommandType.FILL.getCode());
        record.writeRaw(batch.getBuffer(), batch.getFills().getKeyOffset(fillIndex), bodyLength);
        result.encode(record);
        HistoryEntry.writeTail(record, NO_CHANGES, 0, false);
        appendRecord(NO_DATE, 0);
    }

    /** Makes the blocking lookups try {@code records} before the history. */
    public void setPreloadedRecords(@Nullable PreloadedRecords records) {
        preloadedRecords = records;
    }

    /** Adds the record of a booking of an open date to those of {@link #setPreloadedRecords}. */
    public void addPreloadedBooking(FillId id, HistoryRecord booking) {
        preloadedRecords = preloadedRecords == null ? new PreloadedRecords() : preloadedRecords;
        preloadedRecords.addRecord(id, BOOKING_REVISION, booking);
    }

    public RecentFills getRecentFills() {
        return recentFills;
    }

    /** Returns the latest trade date recorded since the previous call. */
    public int pollMaxEpochDay() {
        int epochDay = maxEpochDay;
        maxEpochDay = NO_DATE;
        return epochDay;
    }

    /** Records the applied fills from {@code start} to {@code end} exclusive. Allocates nothing. */
    public void recordFills(FillEffects fills, int start, int end, long firstPosition, long stamp) {
        for (int index = start; index < end; index++) {
            maxEpochDay = Math.max(maxEpochDay, fills.getTradeDate(index));
        }
        if (changeDigests != null) {
            fills.addChangeTerms(changeDigests, start, end);
        }
        history.appendBatch(fills, start, end, firstPosition, stamp);
    }

    /** Returns whether new records have all that {@code ChangeExtractor} needs. */
    public boolean isSelfContained() {
        return log.hasFeature(Feature.SELF_CONTAINED_HISTORY);
    }

    /** Returns the position of the last marker that this instance has recorded, or 0. */
    public long getLastMarkerPosition() {
        return lastMarkerPosition;
    }

    void recordFill(Fill fill, InstrumentUnits units, int firstEpochDay, long stamp) {
        record.clear();
        fill.encodeBody(record);
        BigDecimal multiplier = units.multiplier();
        int scales = isSelfContained()
                ? FillTrailer.packScales(units.quantityScale(), units.priceScale())
                : FillTrailer.NO_SCALES;
        FillTrailer.write(record, Decimals.getUnscaledLong(multiplier), multiplier.scale(), scales, firstEpochDay);
        record.writeLong(stamp);
        appendRecord(fill.id().getEpochDay(), fill.id().toBytes().length);
    }

    /** Records an applied booking other than a fill under its identity. */
    public void recordBooking(
            Booking booking, Result result, String principal, EncodedChanges changes, ChangeDates dates) {
        int keyLength = writeBookingKey(booking.id());
        writeEntryHead(booking, result, principal);
        BookingRecords.writeBookingTail(record, booking, changes);
        writeDatesAndScales(changes, 0, dates);
        appendRecord(booking.id().getEpochDay(), keyLength);
        recordContinuations(booking, result, principal, changes, dates, 1);
    }

    /** Does {@link #recordBooking} for an opening batch, whose rows stand for its changes. */
    public void recordOpeningBatch(OpeningBatch batch, int[] scales, Result result, String principal) {
        int keyLength = writeBookingKey(batch.id());
        HistoryEntry.writeHead(record, log.getTimestampMicros(), truncatePrincipal(principal), batch, result);
        HistoryEntry.writeTail(record, NO_CHANGES, 0, false);
        BatchScales.write(record, scales);
        appendRecord(batch.id().getEpochDay(), keyLength);
    }

    /** Does {@link #recordBooking} from prepared bytes, for a result without a reason. */
    public void recordEncodedBooking(PreparedBooking booking, EncodedBooking encoded, String principal) {
        byte[] bytes = encoded.bytes();
        record.clear();
        record.writeRaw(bytes, 0, encoded.idLength());
        HistoryEntry.writeOrigin(record, log.getTimestampMicros(), truncatePrincipal(principal));
        record.writeRaw(bytes, encoded.commandOffset(), encoded.tailOffset() - encoded.commandOffset());
        Result.ofApplied(log.getPosition()).encode(record);
        record.writeRaw(bytes, encoded.tailOffset(), bytes.length - encoded.tailOffset());
        appendBytes(
                booking.getEpochDay(),
                booking.getIdHash(),
                record.getArray(),
                0,
                encoded.idLength(),
                record.getLength());
    }

    /** Does {@link #recordEncodedBooking}, and {@link #recordChain} for the link and the fill's first revision. */
    public void recordFirstAmendment(PreparedAmendment amendment, AmendmentEffects.Records records, String principal) {
        recordEncodedBooking(amendment, records.booking(), principal);
        byte[] bytes = records.booking().bytes();
        int revisionOffset = records.revisionOffset();
        int revisionLength = records.booking().commandOffset() - revisionOffset;
        appendBytes(
                amendment.getEpochDay(), amendment.getLinkHash(), bytes, 0, records.linkKeyLength(), revisionOffset);
        appendBytes(
                amendment.getOriginalEpochDay(),
                amendment.getRevisionHash(),
                bytes,
                revisionOffset,
                records.revisionKeyLength(),
                revisionLength);
        recentFills.evictFill(amendment.getOriginalHash());
    }

    /** Records the chunks of {@code changes} from {@code firstChunk} on. Chunk 0 exists even without a change. */
    void recordContinuations(
            Booking booking,
            Result result,
            String principal,
            EncodedChanges changes,
            ChangeDates dates,
            int firstChunk) {
        int chunkCount = Math.max(1, changes.getChunkCount());
        if (firstChunk >= chunkCount) {
            return;
        }
        record.clear();
        writeEntryHead(booking, result, principal);
        int headLength = record.getLength();
        for (int chunkIndex = firstChunk; chunkIndex < chunkCount; chunkIndex++) {
            record.setLength(headLength);
            HistoryEntry.writeTail(record, changes, chunkIndex, true);
            writeDatesAndScales(changes, chunkIndex, dates);
            appendRecord(booking.id().getEpochDay(), 0);
        }
    }

    /** Precedes the entries of {@code changes}, unless their booking's trade date tells all. */
    public void recordAnnotation(Booking booking, EncodedChanges changes, int unitsEpochDay, long actionPosition) {
        int epochDay = booking.id().getEpochDay();
        EntryAnnotation annotation = new EntryAnnotation(changes.getChunkCount(), unitsEpochDay, actionPosition);
        if (log.hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)
                && changes.getChunkCount() > 0
                && annotation.isRequiredOn(epochDay)) {
            record.clear();
            annotation.encode(RecordKind.CHAIN.writeTag(record));
            appendRecord(epochDay, 0);
        }
    }

    /** Appends a record of a staged plan, whose summary updates the change digests instead. */
    public void recordStagedBytes(int epochDay, int keyLength, ByteWriter bytes) {
        discardBuffer();
        maxEpochDay = Math.max(maxEpochDay, epochDay);
        byte[] array = bytes.getArray();
        long hash = keyLength == 0 ? 0 : history.hashKey(array, 0, keyLength);
        history.append(log.getPosition(), epochDay, hash, array, 0, keyLength, bytes.getLength(), array, 0);
    }

    /** Records chain state under the key ({@code id}, {@code revision}), which no booking's key can equal. */
    public void recordChain(FillId id, int revision, Consumer<ByteWriter> encoder) {
        recentFills.evictFill(hashWrittenKey(writeBookingKey(id)));
        record.clear();
        int keyLength = BookingRecords.writeChainRecord(record, id, revision, encoder);
        if (isBuffering) {
            bufferedChains.add(new BufferedChain(id, revision, keyLength, record.toByteArray()));
        } else {
            appendRecord(id.getEpochDay(), keyLength);
        }
    }

    /** Makes {@link #recordChain} revocable until the next other record, which every result has. {@link #findChain} sees it. */
    public void beginBuffering() {
        isBuffering = true;
    }

    public void discardBuffer() {
        bufferedChains.clear();
        isBuffering = false;
    }

    /** Records a confirmed root in parts, which only the state machine reads. */
    public void recordCutRoot(CutRoot root) {
        ByteWriter encoded = new ByteWriter();
        root.encode(encoded);
        for (int offset = 0; offset < encoded.getLength(); ) {
            record.clear();
            RecordKind.CUT_ROOT.writeTag(record);
            int length = Math.min(encoded.getLength() - offset, FillHistory.MAX_RECORD_BYTES - record.getLength());
            record.writeRaw(encoded.getArray(), offset, length);
            appendRecord(NO_DATE, 0);
            offset += length;
        }
    }

    public <T> @Nullable T findChain(FillId id, int revision, Function<ByteReader, T> decoder) {
        for (BufferedChain chain : bufferedChains) {
            if (chain.revision == revision && chain.id.equals(id)) {
                ByteReader value = new ByteReader(chain.bytes, chain.keyLength, chain.bytes.length - chain.keyLength);
                RecordKind.readTag(value);
                return decoder.apply(value);
            }
        }
        HistoryRecord found = findRecord(id, revision);
        return found == null ? null : decoder.apply(RecordDecoder.openChainValue(found));
    }

    /** Requires that the revision exists. */
    public long getChainPosition(FillId id, int revision) {
        return Objects.requireNonNull(findRecord(id, revision)).getPosition();
    }

    /** Requires that the chain of {@code rootId} has a revision at {@code position}. Blocks for a scan unless it is preloaded. */
    public ChainUpdate readChainUpdate(FillId rootId, long position) {
        ChainUpdate preloaded = preloadedRecords == null ? null : preloadedRecords.findUpdate(rootId, position);
        return preloaded != null
                ? preloaded
                : Objects.requireNonNull(
                        ChainUpdateReader.readPosition(history, position).get(rootId));
    }

    public void recordReversal(FillId originalId, long position) {
        recordChain(originalId, REVERSAL_REVISION, writer -> writer.writeVarLong(position));
    }

    /** Returns the position at which the back-office booking {@code id} was reversed, or null. */
    public @Nullable Long findReversalPosition(FillId id) {
        return findChain(id, REVERSAL_REVISION, ByteReader::readVarLong);
    }

    /** Loads, with overlapping misses, the index memory for the keys that the first amendment of a fill uses. */
    public void prefetchKeys(Amendment amendment) {
        prefetchedHashes[0] = hashWrittenKey(writeBookingKey(amendment.id()));
        prefetchedHashes[1] = hashWrittenKey(writeKey(amendment.id(), ChainLink.REVISION));
        prefetchedHashes[2] = hashWrittenKey(writeBookingKey(amendment.originalId()));
        prefetchedHashes[3] = hashWrittenKey(writeKey(amendment.originalId(), ChainKeys.FIRST_REVISION));
        history.prefetch(prefetchedHashes, prefetchedHashes.length);
    }

    /** Returns false if the fill with this key has certainly not been amended. Allocates nothing. */
    public boolean mayBeAmended(byte[] key, int offset, int length) {
        record.clear();
        record.writeRaw(key, offset, length).writeVarLong(ChainKeys.FIRST_REVISION);
        return history.mayContain(hashWrittenKey(record.getLength()));
    }

    /** Returns false if {@code id} is certainly not booked. */
    public boolean mayBeBooked(FillId id) {
        return history.mayContain(hashWrittenKey(writeBookingKey(id)));
    }

    /** Finds chain state, or with {@link PreloadedRecords#BOOKING_REVISION} a booking, without blocking. */
    public CompletableFuture<Optional<HistoryRecord>> findRecordAsync(FillId id, int revision) {
        int keyLength = writeKey(id, revision);
        return history.findAsync(hashWrittenKey(keyLength), record.getArray(), 0, keyLength);
    }

    public CompletableFuture<Optional<HistoryRecord>> findBookingAsync(FillId id) {
        return findRecordAsync(id, BOOKING_REVISION);
    }

    /** Returns the entry of the applied booking with this identity, or null if there is none in an open date. */
    public @Nullable HistoryEntry findBooking(FillId id) {
        HistoryRecord found = findRecord(id, BOOKING_REVISION);
        return found == null ? null : RecordDecoder.decodeBooking(found);
    }

    /** Does {@link #findRecordAsync} and may block. The result is valid until the next call. */
    public @Nullable HistoryRecord findRecord(FillId id, int revision) {
        HistoryRecord preloaded = preloadedRecords == null ? null : preloadedRecords.findRecord(id, revision);
        if (preloaded != null) {
            return preloaded;
        }
        int keyLength = writeKey(id, revision);
        return history.find(hashWrittenKey(keyLength), record.getArray(), 0, keyLength);
    }

    private void recordChangeChecks(ChangeDigests digests) {
        record.clear();
        RecordKind.CHANGE_CHECKS.writeTag(record);
        for (int bucket = 0; bucket < Slices.BUCKET_COUNT; bucket++) {
            record.writeInt(digests.getCheck(bucket));
        }
        appendRecord(NO_DATE, 0);
    }

    private int writeKey(FillId id, int revision) {
        record.clear();
        return ChainKeys.writeKey(record, id, revision).getLength();
    }

    /** Like the lookups above, uses the key at the start of {@link #record}. */
    private long hashWrittenKey(int keyLength) {
        return history.hashKey(record.getArray(), 0, keyLength);
    }

    private int writeBookingKey(FillId id) {
        return writeKey(id, BOOKING_REVISION);
    }

    private void writeEntryHead(Command command, Result result, String principal) {
        Command recorded = BookingRecords.toRecordedCommand(command);
        HistoryEntry.writeHead(record, log.getTimestampMicros(), truncatePrincipal(principal), recorded, result);
    }

    private void writeDatesAndScales(EncodedChanges changes, int chunkIndex, ChangeDates dates) {
        if (isSelfContained()) {
            BookingRecords.writeDatesAndScales(record, changes, chunkIndex, dates);
        }
    }

    public static String truncatePrincipal(String principal) {
        return principal.substring(0, Math.min(principal.length(), MAX_PRINCIPAL_LENGTH));
    }

    private void appendRecord(int epochDay, int keyLength) {
        if (isBuffering) {
            bufferedChains.forEach(
                    chain -> appendBytes(chain.id.getEpochDay(), chain.keyLength, chain.bytes, chain.bytes.length));
            discardBuffer();
        }
        appendBytes(epochDay, keyLength, record.getArray(), record.getLength());
    }

    private void appendBytes(int epochDay, int keyLength, byte[] bytes, int length) {
        long hash = keyLength == 0 ? 0 : history.hashKey(bytes, 0, keyLength);
        appendBytes(epochDay, hash, bytes, 0, keyLength, length);
    }

    private void appendBytes(int epochDay, long hash, byte[] bytes, int offset, int keyLength, int length) {
        maxEpochDay = Math.max(maxEpochDay, epochDay);
        if (changeDigests != null) {
            appended.wrap(log.getPosition(), epochDay, bytes, offset, keyLength, length - keyLength);
            extractor.extractChanges(appended, changeDigests);
        }
        history.append(log.getPosition(), epochDay, hash, bytes, offset, keyLength, length, bytes, 0);
    }
}
