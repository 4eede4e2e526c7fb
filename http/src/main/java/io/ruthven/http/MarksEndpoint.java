package io.ruthven.http;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.InputRow;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.csv.table.Table;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.LiveMarks;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads a version of marks, and reads the live one. A version is all or nothing, so any invalid row refuses the request. */
final class MarksEndpoint {
    private static final int MAX_BODY_BYTES = 2 << 20;

    private static final int MAX_TABLE_BYTES = 12 << 20;
    private static final int MAX_TABLE_ROW_COUNT = 250_000;

    /** A mark has 6 tokens. */
    private static final int MAX_TOKEN_COUNT = 200_000;

    private static final Duration MAX_TIME_AHEAD = Duration.ofDays(30);
    private static final CsvColumn MARK = CsvColumn.ofNumber("mark");
    private static final CsvColumn FROM_CURRENCY = CsvColumn.ofText("from_currency");
    private static final CsvColumn TO_CURRENCY = CsvColumn.ofText("to_currency");
    private static final CsvColumn RATE = CsvColumn.ofNumber("rate");

    private record MarkBody(int instrumentId, String mark) {}

    private record RateBody(String fromCurrency, String toCurrency, String rate) {}

    private record MarksBody(
            long position,
            long term,
            long firstPosition,
            String marksVersion,
            @Nullable String asOf,
            List<RateBody> exchangeRates,
            List<MarkBody> marks) {}

    private MarksEndpoint() {}

    static void getMarks(ApiCall call) throws IOException {
        Response.Answer answer = call.runQuery(new Query.LiveMarks());
        LiveMarks live = LiveMarks.decode(new ByteReader(answer.fragment()));
        call.streamJson(new MarksBody(
                answer.watermark().position(),
                answer.watermark().term(),
                live.firstPosition(),
                live.version(),
                live.asOfMicros() == 0
                        ? null
                        : EpochMicros.toInstant(live.asOfMicros()).toString(),
                live.exchangeRates().stream()
                        .map(rate -> new RateBody(
                                rate.fromCurrency(),
                                rate.toCurrency(),
                                rate.rate().toPlainString()))
                        .toList(),
                live.marks().stream()
                        .map(mark ->
                                new MarkBody(mark.instrumentId(), mark.price().toPlainString()))
                        .toList()));
    }

    static void postMarks(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.MARKS);
        byte[] bytes = call.readBytes(ApiCall.JSON, MAX_BODY_BYTES);
        JsonFields body = call.runParser(() -> JsonFields.parseObject(bytes, "body", MAX_TOKEN_COUNT))
                .checkNames(Set.of("marks_version", "base", "as_of", "marks", "exchange_rates"));
        loadMarks(
                call,
                body.getField(CsvColumn.ofText("marks_version")).getText(),
                body.findText("base").orElse(""),
                body.findText("as_of").orElse(null),
                listRows(body, "marks", Set.of("instrument_id", "symbol", "mark")),
                listRows(body, "exchange_rates", Set.of("from_currency", "to_currency", "rate")));
    }

    /** The body has the table of marks, followed by that of exchange rates. */
    static void postTables(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.MARKS);
        List<Table> tables = Table.decodeTables(
                call.readBytes(TableEndpoints.MEDIA_TYPE, MAX_TABLE_BYTES), 2, 0, MAX_TABLE_ROW_COUNT);
        loadMarks(
                call,
                call.findParameter("marks_version").orElse(""),
                call.findParameter("base").orElse(""),
                call.findParameter("as_of").orElse(null),
                tables.get(0).listRows(ReferenceIndex.INSTRUMENT_COLUMN, MARK),
                tables.get(1).listRows(FROM_CURRENCY, TO_CURRENCY, RATE));
    }

    /** Sends one result: that of the command that makes the version visible, or of the chunk that prevented it. */
    static void loadMarks(
            ApiCall call,
            String version,
            String base,
            @Nullable String asOf,
            List<? extends InputRow> marks,
            List<? extends InputRow> rates)
            throws IOException {
        if (marks.isEmpty() && base.isEmpty()) {
            throw ApiException.ofBadRequest("a version without marks needs a base; later cuts would have no marks");
        }
        OffsetDateTime time = parseTime(asOf);
        MarksVersion contents = MarksVersion.of(
                version,
                parseMarks(call, marks),
                rates.stream().map(MarksEndpoint::parseRate).toList());
        TableEndpoints.Decisions decisions =
                TableEndpoints.submitCommands(call, ClientSequence.NONE, contents.toCommands(base, time));
        Watermark watermark = decisions.watermark();
        List<FillEndpoint.ResultBody> results = decisions.results().isEmpty()
                ? List.of()
                : List.of(new FillEndpoint.ResultBody(ReferenceDataLoader.selectMarksResult(decisions.results())));
        call.sendJson(
                new FillEndpoint.ResultsBody(call.getClusterId(), watermark.position(), watermark.term(), results));
    }

    private static List<JsonFields> listRows(JsonFields body, String name, Set<String> fieldNames) {
        return body.findObjects(name).stream()
                .map(row -> row.checkNames(fieldNames))
                .toList();
    }

    /** Returns null for the time of the load. */
    private static @Nullable OffsetDateTime parseTime(@Nullable String text) {
        String expected = "now, or a time with an offset, such as 2026-03-02T16:00:00-05:00";
        if (text == null) {
            throw ApiException.ofBadRequest("as_of is missing; expected " + expected);
        }
        try {
            OffsetDateTime time = text.equals("now") ? null : OffsetDateTime.parse(text);
            if (time != null && time.toInstant().isAfter(Instant.now().plus(MAX_TIME_AHEAD))) {
                throw ApiException.ofBadRequest(
                        "as_of '" + text + "' is more than " + MAX_TIME_AHEAD.toDays() + " days ahead");
            }
            return time;
        } catch (DateTimeException e) {
            throw ApiException.ofBadRequest("as_of '" + text + "' is invalid; expected " + expected);
        }
    }

    private static Collection<Mark> parseMarks(ApiCall call, List<? extends InputRow> rows) {
        ReferenceIndex instruments = ReferenceLookup.indexInstruments(
                call,
                () -> rows.stream()
                        .flatMap(row -> Stream.iterate(
                                row.getField(ReferenceIndex.INSTRUMENT_COLUMN),
                                Objects::nonNull,
                                InputField::getSynonym))
                        .filter(field -> !field.isEmpty())
                        .map(InputField::getText)
                        .toList());
        Map<Integer, Mark> marks = new HashMap<>();
        for (InputRow row : rows) {
            InputField instrument = row.getField(ReferenceIndex.INSTRUMENT_COLUMN);
            try {
                Mark mark = new Mark(
                        instruments.getId(instrument), row.getField(MARK).getDecimal());
                Mark earlier = marks.put(mark.instrumentId(), mark);
                if (earlier != null && !earlier.equals(mark)) {
                    throw instrument.createError(
                            "an earlier row has the mark " + earlier.price().toPlainString());
                }
            } catch (InvalidCommandException e) {
                throw row.getField(MARK).createError(String.valueOf(e.getMessage()));
            }
        }
        return marks.values();
    }

    private static ExchangeRate parseRate(InputRow row) {
        try {
            return new ExchangeRate(
                    Currencies.parseCode(row.getField(FROM_CURRENCY)),
                    Currencies.parseCode(row.getField(TO_CURRENCY)),
                    row.getField(RATE).getDecimal());
        } catch (InvalidCommandException e) {
            throw row.createError(String.valueOf(e.getMessage()));
        }
    }
}
