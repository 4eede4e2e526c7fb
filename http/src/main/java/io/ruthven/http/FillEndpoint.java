package io.ruthven.http;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.FillParser;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fill submission. The fields are the columns of {@code load fills}. An invalid field refuses the whole request. */
final class FillEndpoint {
    /** This many of the largest possible corrections fit in one submission. */
    private static final int MAX_FILL_COUNT = 1024;

    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final long MAX_REQUEST_NUMBER = (1L << 52) - 1;

    record ResultsBody(UUID clusterId, long position, long term, List<ResultBody> results) {}

    record ResultBody(String status, @Nullable Long position, String reason) {
        ResultBody(Result result) {
            this(
                    result.status().getLabel(),
                    result.position() == 0 ? null : result.position(),
                    result.reason().getLabel());
        }
    }

    /** Consecutive fills with one non-empty group ID, or a single fill with an empty one. */
    private static final class Unit {
        final String groupId;
        final List<NamedTrade> trades = new ArrayList<>();
        int fillCount;
        /** Set during parsing if a fill has an unknown name. */
        Reason nameReason = Reason.NONE;

        @Nullable
        Result result;

        Unit(String groupId) {
            this.groupId = groupId;
        }

        void addFill(FillParser parser, JsonFields fill, FieldResolver resolver) {
            fillCount++;
            try {
                trades.add(NamedTrade.of(parser.parseTrade(), fill));
            } catch (RowRejectedException e) {
                nameReason = e.getReason();
                trades.add(NamedTrade.of(UnknownNames.createPlaceholder(fill::getField, resolver), fill));
            }
        }

        Command toCommand() {
            return groupId.isEmpty()
                    ? trades.get(0).trade()
                    : new Group(trades.stream().map(NamedTrade::trade).toList());
        }

        /** A conflict that lies only in the IDs of names is unknown, because a name may have moved since the first attempt. */
        void setResult(ApiCall call, Result decided) {
            result = UnknownNames.convertResult(decided, nameReason);
            if (result.status() == Status.CONFLICT
                    && trades.stream().anyMatch(NamedTrade::hasName)
                    && trades.stream().allMatch(trade -> trade.mayBeBooked(call))) {
                result = new Result(Status.UNKNOWN, decided.position(), decided.reason());
            }
        }
    }

    private FillEndpoint() {}

    static void submitFills(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.TRADE);
        ClientSequence sequence = parseSequence(call);
        List<Unit> units =
                parseUnits(call, call.readBody(Set.of("fills"), MAX_BODY_BYTES).getObjects("fills"));
        Watermark watermark = submitUnits(call, sequence, units);
        List<ResultBody> results = new ArrayList<>();
        for (Unit unit : units) {
            results.addAll(Collections.nCopies(unit.fillCount, new ResultBody(Objects.requireNonNull(unit.result))));
        }
        call.sendJson(new ResultsBody(call.getClusterId(), watermark.position(), watermark.term(), results));
    }

    /** Each request has {@link #MAX_FILL_COUNT} command numbers, and acknowledges the results of the earlier ones. */
    private static ClientSequence parseSequence(ApiCall call) {
        Optional<String> clientName = call.findParameter("client_id").filter(name -> !name.isEmpty());
        Optional<Long> requestNumber = call.findParameter("sequence", 0, MAX_REQUEST_NUMBER);
        if (clientName.isPresent() != requestNumber.isPresent()) {
            throw ApiException.ofBadRequest("the parameters client_id and sequence are valid only together");
        }
        if (clientName.isEmpty()) {
            return ClientSequence.NONE;
        }
        UUID hash = UUID.nameUUIDFromBytes(
                (call.getPrincipalName() + "/" + clientName.get()).getBytes(StandardCharsets.UTF_8));
        long firstNumber = requestNumber.orElseThrow() * MAX_FILL_COUNT;
        return new ClientSequence(hash.getMostSignificantBits(), firstNumber, firstNumber);
    }

    private static Watermark submitUnits(ApiCall call, ClientSequence sequence, List<Unit> units) {
        ByteWriter commands = new ByteWriter();
        units.forEach(unit -> unit.toCommand().encode(commands));
        Response.Results response = call.submitCommands(sequence, commands.toByteArray());
        ByteReader results = new ByteReader(response.results());
        units.forEach(unit -> unit.setResult(call, Result.decode(results)));
        return response.watermark();
    }

    private static List<Unit> parseUnits(ApiCall call, List<JsonFields> fills) {
        if (fills.size() > MAX_FILL_COUNT) {
            throw ApiException.ofTooLarge("the request has " + fills.size() + " fills; the limit is " + MAX_FILL_COUNT);
        }
        FieldResolver resolver = new FieldResolver(
                ReferenceLookup.indexAccounts(call, () -> listValues(fills, ReferenceIndex.ACCOUNT_COLUMN)),
                ReferenceLookup.indexInstruments(call, () -> listValues(fills, ReferenceIndex.INSTRUMENT_COLUMN)));
        ArrayDeque<Unit> units = new ArrayDeque<>();
        for (JsonFields fill : fills) {
            FillParser parser = new FillParser(fill::getField, resolver, call.getStatus()::stateMachineVersion);
            InstrumentUnits.createUnitsCheck(
                            fill::getField, fill.getField(ReferenceIndex.INSTRUMENT_COLUMN), resolver.instruments())
                    .ifPresent(Runnable::run);
            fill.checkAllRequested();
            String groupId = parser.getGroupId();
            if (groupId.isEmpty() || units.isEmpty() || !units.getLast().groupId.equals(groupId)) {
                units.add(new Unit(groupId));
            }
            try {
                units.getLast().addFill(parser, fill, resolver);
            } catch (InvalidCommandException e) {
                throw fill.createError(String.valueOf(e.getMessage()));
            }
        }
        return List.copyOf(units);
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
