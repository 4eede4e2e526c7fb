package io.ruthven.monitor.web;

import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Writes the JSON of responses. A decimal is a string, so that no reader rounds it. */
final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_USING_TO_STRING)
            .addModule(new SimpleModule().addSerializer(BigDecimal.class, new ValueSerializer<>() {
                @Override
                public void serialize(BigDecimal value, JsonGenerator generator, SerializationContext context) {
                    generator.writeString(Decimals.formatDecimal(value));
                }
            }))
            .build();

    private Json() {}

    static byte[] formatValue(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }
}
