package io.ruthven.http;

import io.ruthven.client.HistoryToken;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cut creation, listing and download. */
final class CutEndpoints {
    static final String MEDIA_TYPE = "application/octet-stream";

    /** With the value 2, a client states that it reads that format. Unlike {@code cut_format}, any release accepts it. */
    private static final String MAX_FORMAT_HEADER = "Ruthven-Max-Cut-Format";

    /** The default format may change between a request and its retry, or between its selection and the log. */
    private static final Set<Reason> FORMAT_REFUSALS = Set.of(Reason.CONTENTS_DIFFER, Reason.CUT_FORMAT_2_REQUIRED);

    private static final int MAX_BODY_BYTES = 4096;
    private static final int MAX_CONCURRENT_DOWNLOADS = 32;

    /** {@code byteCount} is null in format 2, whose length only its pieces tell. */
    record CreatedBody(
            UUID clusterId,
            long position,
            String requestId,
            long rowCount,
            String checksum,
            @Nullable Long byteCount) {}

    record ListBody(UUID clusterId, long position, long term, long retainedCount, List<CutBody> cuts) {}

    record CutBody(
            long position,
            String requestId,
            Instant time,
            String marksVersion,
            boolean pinned,
            long rowCount,
            String checksum) {
        CutBody(CutInfo cut) {
            this(
                    cut.position(),
                    cut.requestId(),
                    EpochMicros.toInstant(cut.timestampMicros()),
                    cut.marksVersion(),
                    cut.endOfDay() != null,
                    cut.rowCount(),
                    cut.checksum());
        }
    }

    private final Semaphore downloadPermits = new Semaphore(MAX_CONCURRENT_DOWNLOADS);

    static void createCut(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.CUT);
        JsonFields body = call.readBody(
                Set.of("request_id", "marks_version", "at_position", "at_time", "cut_format"), MAX_BODY_BYTES);
        String requestId =
                body.findText("request_id").orElseGet(() -> UUID.randomUUID().toString());
        long position = submitCut(call, requestId, createCommands(call, body, requestId));
        CutManifest manifest = findManifest(call, position);
        if (manifest == null) {
            CutRoot root = fetchRoot(call, position);
            call.sendJson(new CreatedBody(
                    call.getClusterId(), position, requestId, root.getRowCount(), root.computeChecksum(), null));
        } else {
            call.sendJson(new CreatedBody(
                    call.getClusterId(),
                    position,
                    requestId,
                    manifest.getRowCount(),
                    manifest.getChecksum(),
                    manifest.getFileLength()));
        }
    }

    /** Submits one of {@code alternatives} after the other while its format is refused. Returns the position of the cut. */
    static long submitCut(ApiCall call, String requestId, List<Command> alternatives) {
        Iterator<Command> commands = alternatives.iterator();
        Result result;
        do {
            result = Result.decode(new ByteReader(
                    call.submitCommands(ClientSequence.NONE, commands.next().toBytes())
                            .results()));
        } while (FORMAT_REFUSALS.contains(result.reason()) && commands.hasNext());
        if (!result.isSuccess()) {
            throw new ApiException(
                    ErrorCode.FAILED_PRECONDITION,
                    "cut request " + requestId + ": " + result.reason().getDescription());
        }
        call.setHeader("Ruthven-Leader-Id", Integer.toString(call.getStatus().leaderId()));
        return result.position();
    }

    /** Returns the command in each acceptable format, the preferred one first. */
    private static List<Command> createCommands(ApiCall call, JsonFields body, String requestId) {
        Optional<String> marksVersion = body.findText("marks_version").filter(name -> !name.isEmpty());
        Optional<String> position = body.findText("at_position");
        Optional<String> time = body.findText("at_time");
        if (Stream.of(marksVersion, position, time).filter(Optional::isPresent).count() > 1) {
            throw body.createError("at_position, at_time and marks_version exclude each other");
        }
        List<Integer> formats = switch (body.findText("cut_format").orElse("")) {
            case "" -> prefersFormat2(call) ? List.of(2, 1) : List.of(1, 2);
            case "1" -> List.of(1);
            case "2" -> List.of(2);
            default -> throw body.createError("cut_format must be 1 or 2");
        };
        try {
            Optional<Long> pastPosition = time.map(text ->
                            findPosition(call, EpochMicros.parseTime(text).toInstant()))
                    .or(() -> position.map(Long::parseLong));
            return formats.stream()
                    .<Command>map(format -> pastPosition.isPresent()
                            ? new CreatePastCut(requestId, pastPosition.get(), format == CutRoot.FORMAT_VERSION)
                            : new CreateCut(requestId, marksVersion.orElse(""), format))
                    .toList();
        } catch (NumberFormatException e) {
            throw body.createError("at_position '" + position.orElse("") + "' is not an integer");
        } catch (IllegalArgumentException e) {
            throw body.createError(String.valueOf(e.getMessage()));
        }
    }

    /** Any other client gets format 1, which every reader knows, unless that cannot hold the cut. */
    private static boolean prefersFormat2(ApiCall call) {
        boolean isActive = Feature.CUT_FORMAT_2.isActiveIn(call.getStatus().stateMachineVersion());
        return (isActive && (call.getRequestHeader(MAX_FORMAT_HEADER).equals("2") || hasAttributes(call)))
                || (call.getRelay().hasShardServers() && call.isSharded());
    }

    private static boolean hasAttributes(ApiCall call) {
        return new ByteReader(call.runQuery(Query.Table.ATTRIBUTE_NAMES).fragment()).readVarLong() > 0;
    }

    private static long findPosition(ApiCall call, Instant time) {
        call.submitCommands(ClientSequence.NONE, new AdvanceLogTime().toBytes());
        return new ByteReader(call.runQuery(new Query.PositionAt(EpochMicros.fromInstant(time)))
                        .fragment())
                .readVarLong();
    }

    static void listCuts(ApiCall call) throws IOException {
        long limit = call.findParameter("limit", 1, CutPage.MAX_CUT_COUNT).orElse((long) CutPage.MAX_CUT_COUNT);
        long maxPosition = call.findParameter("max_position", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        Response.Answer answer = call.runQuery(new Query.Cuts(maxPosition, (int) limit, true));
        CutPage page = CutPage.decode(new ByteReader(answer.fragment()));
        List<CutBody> cuts = page.cuts().stream().map(CutBody::new).toList();
        call.sendJson(new ListBody(
                call.getClusterId(),
                answer.watermark().position(),
                answer.watermark().term(),
                page.retainedCount(),
                cuts));
    }

    /** Holds one part at a time, so a slow reader costs little memory. */
    void downloadCut(ApiCall call) throws IOException {
        if (!downloadPermits.tryAcquire()) {
            throw new ApiException(ErrorCode.OVERLOADED, MAX_CONCURRENT_DOWNLOADS + " downloads are in progress");
        }
        try {
            long position = call.getPathPosition();
            // The first check names a rollback that removed the cut. The second returns a watermark that covers the
            // cut.
            call.verifyHistory();
            CutManifest manifest = findManifest(call, position);
            if (manifest == null) {
                CutRoot root = fetchRoot(call, position);
                SliceRange slices = parseSlices(call, root.slices().size());
                new RelayedCut(call, root, slices, describeDownload(call, position, root.computeChecksum())).sendCut();
                return;
            }
            parseSlices(call, 1);
            describeDownload(call, position, manifest.getChecksum());
            OutputStream output = call.startResponse(MEDIA_TYPE, manifest.getFileLength());
            output.write(manifest.getBytes());
            for (int index = 0; index < manifest.getPartCount(); index++) {
                output.write(fetchBytes(call, new Request.GetCutPart(position, index)));
            }
            output.close();
        } finally {
            downloadPermits.release();
        }
    }

    /** Sets the response headers, and returns a watermark that covers the cut. */
    private static Watermark describeDownload(ApiCall call, long position, String checksum) {
        Watermark watermark = call.verifyHistory();
        call.setHeader(
                "Ruthven-History-Token",
                new HistoryToken(call.getClusterId(), watermark.position(), watermark.term()).toString());
        call.setHeader("ETag", '"' + checksum + '"');
        call.setHeader("Content-Disposition", "attachment; filename=" + position + ".cut");
        return watermark;
    }

    private static SliceRange parseSlices(ApiCall call, int sliceCount) {
        SliceRange all = SliceRange.ofAll(sliceCount);
        try {
            SliceRange slices =
                    call.findParameter("slices").map(SliceRange::parse).orElse(all);
            if (slices.last() >= sliceCount) {
                throw new ApiException(
                        ErrorCode.NOT_FOUND, "slices " + slices + " do not exist; the cut has slices " + all);
            }
            return slices;
        } catch (IllegalArgumentException e) {
            throw ApiException.ofBadRequest("parameter slices: " + e.getMessage());
        }
    }

    /** Returns null if the cut has format 2. */
    private static @Nullable CutManifest findManifest(ApiCall call, long position) {
        try {
            byte[] bytes = fetchBytes(call, new Request.GetCutManifest(position));
            return CutManifest.decode(bytes, 0, bytes.length);
        } catch (ApiException e) {
            if (e.hasCode(ErrorCode.FAILED_PRECONDITION)) {
                return null;
            }
            throw e;
        }
    }

    private static CutRoot fetchRoot(ApiCall call, long position) {
        byte[] bytes = fetchBytes(call, new Request.GetCutRoot(position));
        return CutRoot.fromChecksummedBytes(bytes, 0, bytes.length);
    }

    private static byte[] fetchBytes(ApiCall call, Request request) {
        return call.openSession(Purpose.BULK).call(request, Response.Data.class).array();
    }
}
