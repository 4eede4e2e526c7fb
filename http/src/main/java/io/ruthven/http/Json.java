package io.ruthven.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON mapper. */
final class Json {
    /** Above the largest batch of fills. A tree needs about 100 bytes per token, however short its text. */
    private static final int MAX_TOKEN_COUNT = 50_000;

    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .build())
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private Json() {}

    /** Loads Jackson's classes, which takes a hundred times as long as a request. */
    static void warmUp() {
        record Sample(UUID id, long position, List<String> names) {}
        parseTree(formatValue(new Sample(new UUID(0, 0), 0, List.of(""))));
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
            throw e;
        }
    }

    static long countBytes(Object value) throws IOException {
        var counter = new OutputStream() {
            long byteCount;

            @Override
            public void write(int byteValue) {
                byteCount++;
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                byteCount += length;
            }
        };
        writeValue(counter, value);
        return counter.byteCount;
    }

    static JsonNode parseTree(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (StreamConstraintsException e) {
            throw ApiException.ofTooLarge("the body exceeds a limit: " + e.getOriginalMessage());
        } catch (NumberFormatException e) {
            throw ApiException.ofBadRequest("the body has a number that is out of range: " + e.getMessage());
        } catch (JacksonException e) {
            throw ApiException.ofBadRequest("the body is not valid JSON: " + e.getOriginalMessage());
        }
    }
}
