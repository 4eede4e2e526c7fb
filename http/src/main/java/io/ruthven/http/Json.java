package io.ruthven.http;

import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON mapper. */
final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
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

    static JsonNode parseTree(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (JacksonException e) {
            throw ApiException.ofBadRequest("the body is not valid JSON: " + e.getOriginalMessage());
        }
    }
}
