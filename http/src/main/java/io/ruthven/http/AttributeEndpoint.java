package io.ruthven.http;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sets attributes. Each entry is a command of its own, so it has its own result. */
final class AttributeEndpoint {
    private static final int MAX_BODY_BYTES = 1 << 18;
    private static final int MAX_ENTRY_COUNT = 1000;

    private AttributeEndpoint() {}

    static void setAttributes(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.ADMINISTRATION);
        JsonFields body = call.readBody(Set.of("entries"), MAX_BODY_BYTES);
        List<JsonFields> entries = body.getObjects("entries");
        if (entries.size() > MAX_ENTRY_COUNT) {
            throw ApiException.ofTooLarge(entries.size() + " entries exceed the limit of " + MAX_ENTRY_COUNT);
        }
        ByteWriter commands = new ByteWriter();
        entries.forEach(entry -> parseEntry(entry).encode(commands));
        Response.Results response = call.submitCommands(ClientSequence.NONE, commands.toByteArray());
        List<FillEndpoint.ResultBody> results = new ArrayList<>();
        for (ByteReader decided = new ByteReader(response.results()); decided.hasRemaining(); ) {
            results.add(new FillEndpoint.ResultBody(Result.decode(decided)));
        }
        call.sendJson(new FillEndpoint.ResultsBody(
                call.getClusterId(),
                response.watermark().position(),
                response.watermark().term(),
                results));
    }

    private static SetAttributes parseEntry(JsonFields entry) {
        boolean isAccount = entry.hasField("account_id");
        String idField = isAccount ? "account_id" : "instrument_id";
        String id = entry.checkNames(Set.of(idField, "attributes"))
                .findText(idField)
                .orElseThrow(() -> entry.createError("field account_id or instrument_id is required"));
        Map<String, String> values = new HashMap<>();
        entry.getTextsByName("attributes")
                .forEach((name, value) ->
                        values.put(name, CsvField.normalizeText(value).strip()));
        try {
            return SetAttributes.of(
                    isAccount ? AttributeOwner.ACCOUNT : AttributeOwner.INSTRUMENT, Integer.parseInt(id), values);
        } catch (NumberFormatException e) {
            throw entry.createError(idField + " '" + id + "' is not an integer");
        } catch (InvalidCommandException e) {
            throw entry.createError(String.valueOf(e.getMessage()));
        }
    }
}
