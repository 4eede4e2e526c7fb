package io.ruthven.http;

import io.ruthven.csv.json.JsonFields;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Writes the JSON of responses. */
final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private Json() {}

    /** Loads Jackson's classes, which takes a hundred times as long as a request. */
    static void warmUp() {
        record Sample(UUID id, long position, List<String> names) {}
        JsonFields.parseObject(formatValue(new Sample(new UUID(0, 0), 0, List.of(""))), "sample");
    }

    static byte[] formatValue(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** Leaves {@code output} open. */
    static void writeValue(OutputStream output, Object value) throws IOException {
        try {
            MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(output, value);
        } catch (JacksonException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            if (e.getCause() instanceof RequestFailedException cause) {
                throw cause;
            }
            throw e;
        }
    }
}
