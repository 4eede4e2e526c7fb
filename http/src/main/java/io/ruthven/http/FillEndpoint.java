package io.ruthven.http;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.csv.json.FillUnit;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fill submission. The fields are the columns of {@code load fills}. An invalid field refuses the whole request. */
final class FillEndpoint {
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final long NUMBER_LIMIT = 1L << 62;

    record ResultsBody(UUID clusterId, long position, long term, List<ResultBody> results) {}

    record ResultBody(String status, @Nullable Long position, String reason) {
        ResultBody(Result result) {
            this(
                    result.status().getLabel(),
                    result.position() == 0 ? null : result.position(),
                    result.reason().getLabel());
        }
    }

    private FillEndpoint() {}

    static void submitFills(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.TRADE);
        ClientSequence sequence = parseSequence(call, "/", FillUnit.MAX_FILL_COUNT);
        List<FillUnit> units = parseUnits(call, FillUnit.listFills(call.readBody(Set.of("fills"), MAX_BODY_BYTES)));
        ByteWriter commands = new ByteWriter();
        units.forEach(unit -> unit.toCommand().encode(commands));
        Response.Results response = call.submitCommands(sequence, commands.toByteArray());
        ByteReader decided = new ByteReader(response.results());
        List<ResultBody> results = new ArrayList<>();
        for (FillUnit unit : units) {
            Result result = convertResult(call, unit, Result.decode(decided), response.watermark());
            results.addAll(Collections.nCopies(unit.getTrades().size(), new ResultBody(result)));
        }
        Watermark watermark = response.watermark();
        call.sendJson(new ResultsBody(call.getClusterId(), watermark.position(), watermark.term(), results));
    }

    /**
     * Each request has {@code numberCount} command numbers, and acknowledges the results of the earlier ones. Endpoints that
     * differ in that count have their own clients, which {@code separator} distinguishes.
     */
    static ClientSequence parseSequence(ApiCall call, String separator, int numberCount) {
        Optional<String> clientName = call.findParameter("client_id").filter(name -> !name.isEmpty());
        Optional<Long> requestNumber = call.findParameter("sequence", 0, NUMBER_LIMIT / numberCount - 1);
        if (clientName.isPresent() != requestNumber.isPresent()) {
            throw ApiException.ofBadRequest("the parameters client_id and sequence are valid only together");
        }
        if (clientName.isEmpty()) {
            return ClientSequence.NONE;
        }
        UUID hash = UUID.nameUUIDFromBytes(
                (call.getPrincipalName() + separator + clientName.get()).getBytes(StandardCharsets.UTF_8));
        long firstNumber = requestNumber.orElseThrow() * numberCount;
        return new ClientSequence(hash.getMostSignificantBits(), firstNumber, firstNumber);
    }

    /** A conflict that lies only in the IDs of names is unknown, because a name may have moved since the first attempt. */
    static Result convertResult(ApiCall call, FillUnit unit, Result decided, Watermark decidedAt) {
        Result result = UnknownNames.convertResult(decided, unit.getNameReason());
        if (result.status() != Status.CONFLICT) {
            return result;
        }
        List<NamedTrade> trades = IntStream.range(0, unit.getTrades().size())
                .mapToObj(index -> NamedTrade.of(
                        unit.getTrades().get(index), unit.getFills().get(index)))
                .toList();
        return trades.stream().anyMatch(NamedTrade::hasName)
                        && trades.stream().allMatch(trade -> trade.mayBeBooked(call, decidedAt))
                ? new Result(Status.UNKNOWN, decided.position(), decided.reason())
                : result;
    }

    private static List<FillUnit> parseUnits(ApiCall call, List<JsonFields> fills) {
        FieldResolver resolver = new FieldResolver(
                ReferenceLookup.indexAccounts(call, () -> listValues(fills, ReferenceIndex.ACCOUNT_COLUMN)),
                ReferenceLookup.indexInstruments(call, () -> listValues(fills, ReferenceIndex.INSTRUMENT_COLUMN)));
        return FillUnit.parseUnits(fills, resolver, call.getStatus()::stateMachineVersion);
    }

    private static List<String> listValues(List<JsonFields> fills, CsvColumn column) {
        return fills.stream()
                .map(fill -> fill.getField(column))
                .flatMap(field -> Stream.concat(Stream.of(field), Stream.ofNullable(field.getSynonym())))
                .filter(field -> !field.isEmpty())
                .map(InputField::getText)
                .distinct()
                .toList();
    }
}
