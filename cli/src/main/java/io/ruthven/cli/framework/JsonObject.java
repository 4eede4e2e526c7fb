package io.ruthven.cli.framework;

import io.ruthven.client.file.OutputFile;
import io.ruthven.export.OrderedPipeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * A command's result, with fields in insertion order. It uses Jackson's streaming layer alone, because initializing
 * data binding takes longer than most commands do.
 */
public final class JsonObject {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .build();

    private static final int ELEMENTS_PER_BLOCK = 512;

    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    /** An object that computes its fields as they are written, for arrays that are too long to hold as maps. */
    @FunctionalInterface
    public interface Streamed {
        void writeFields(FieldWriter writer);
    }

    public record FieldWriter(JsonGenerator generator) {
        /** Converts {@code value} as {@link JsonObject#put} does. */
        public FieldWriter put(String name, @Nullable Object value) {
            writeValue(generator.writeName(name), value);
            return this;
        }
    }

    /**
     * Sets a field. Null, booleans, integers, doubles, {@link JsonObject}, {@link Iterable} and {@link Iterator} map to their JSON types.
     * Everything else is a string: a {@link BigDecimal} in plain notation without trailing fractional zeros, an enum
     * constant in lower case, and other values through {@code toString}.
     */
    public JsonObject put(String name, @Nullable Object value) {
        fields.put(name, value);
        return this;
    }

    /** Sets every field of {@code other}. */
    public JsonObject putAll(JsonObject other) {
        fields.putAll(other.fields);
        return this;
    }

    /** Writes this object as one line and flushes {@code writer}. */
    public void writeJson(Writer writer) {
        writeLine(FACTORY.createGenerator(ObjectWriteContext.empty(), writer));
    }

    public void writeJson(OutputStream output) {
        writeLine(FACTORY.createGenerator(ObjectWriteContext.empty(), output));
    }

    /** Writes this object to {@code file}, which appears complete or not at all. */
    public void writeFile(Path file) throws IOException {
        OutputFile.writeFile(file, this::writeJson);
    }

    Map<String, @Nullable Object> getFields() {
        return fields;
    }

    static String formatScalar(Object value) {
        if (value instanceof BigDecimal decimal) {
            return formatDecimal(decimal);
        }
        if (value instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT);
        }
        return value.toString();
    }

    /** Equals {@code stripTrailingZeros().toPlainString()}, which would divide once per zero. */
    public static String formatDecimal(BigDecimal decimal) {
        String text = decimal.toPlainString();
        if (decimal.scale() <= 0) {
            return text;
        }
        int length = text.length();
        while (text.charAt(length - 1) == '0') {
            length--;
        }
        return text.substring(0, text.charAt(length - 1) == '.' ? length - 1 : length);
    }

    private void writeLine(JsonGenerator generator) {
        try (generator) {
            writeValue(generator, this);
            generator.writeRaw('\n');
        }
    }

    private static void writeValue(JsonGenerator generator, @Nullable Object value) {
        if (value == null) {
            generator.writeNull();
        } else if (value instanceof Integer || value instanceof Long) {
            generator.writeNumber(((Number) value).longValue());
        } else if (value instanceof Double number) {
            generator.writeNumber(number);
        } else if (value instanceof Boolean flag) {
            generator.writeBoolean(flag);
        } else if (value instanceof Streamed object) {
            generator.writeStartObject();
            object.writeFields(new FieldWriter(generator));
            generator.writeEndObject();
        } else if (value instanceof JsonObject object) {
            generator.writeStartObject();
            object.fields.forEach((name, field) -> writeValue(generator.writeName(name), field));
            generator.writeEndObject();
        } else if (value instanceof List<?> elements && elements.size() > ELEMENTS_PER_BLOCK) {
            writeArrayInParallel(generator, elements);
        } else if (value instanceof Iterator<?> elements) {
            generator.writeStartArray();
            elements.forEachRemaining(element -> writeValue(generator, element));
            generator.writeEndArray();
        } else if (value instanceof Iterable<?> elements && !(value instanceof Path)) {
            generator.writeStartArray();
            elements.forEach(element -> writeValue(generator, element));
            generator.writeEndArray();
        } else {
            generator.writeString(formatScalar(value));
        }
    }

    private static void writeArrayInParallel(JsonGenerator generator, List<?> elements) {
        generator.writeStartArray();
        try {
            OrderedPipeline.processBlocks(
                    (elements.size() - 1) / ELEMENTS_PER_BLOCK + 1, () -> new ElementEncoder(elements, generator));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        generator.writeEndArray();
    }

    /** Encodes a block as an array of its own, and appends the bytes between its brackets to {@code target}. */
    private static final class ElementEncoder extends ByteArrayOutputStream implements OrderedPipeline.BlockEncoder {
        private final List<?> elements;
        private final JsonGenerator target;
        private int start;

        ElementEncoder(List<?> elements, JsonGenerator target) {
            this.elements = elements;
            this.target = target;
        }

        @Override
        public void encodeBlock(int blockIndex) {
            start = blockIndex * ELEMENTS_PER_BLOCK;
            reset();
            try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), this)) {
                writeValue(generator, elements.subList(start, Math.min(elements.size(), start + ELEMENTS_PER_BLOCK)));
            }
        }

        @Override
        public void writeBlock() throws IOException {
            if (start > 0) {
                target.writeRaw(',');
            }
            if (target.streamWriteOutputTarget() instanceof OutputStream output) {
                target.flush();
                output.write(buf, 1, count - 2);
            } else {
                target.writeRaw(new String(buf, 1, count - 2, StandardCharsets.UTF_8));
            }
        }
    }
}
