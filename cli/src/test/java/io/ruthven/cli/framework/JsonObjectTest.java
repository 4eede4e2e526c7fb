package io.ruthven.cli.framework;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonObjectTest {
    @Test
    void writesLongListsInOrder() {
        List<Integer> numbers = IntStream.range(0, 20_481).boxed().toList();
        StringWriter text = new StringWriter();

        new JsonObject().put("numbers", numbers).put("last", true).writeJson(text);

        assertThat(text.toString())
                .isEqualTo("{\"numbers\":" + numbers.toString().replace(" ", "") + ",\"last\":true}\n");
    }

    @Test
    void longListHasTheSameTextInAStreamAndInAWriter() {
        JsonObject json = new JsonObject()
                .put(
                        "names",
                        IntStream.range(0, 1025).mapToObj(index -> "é" + index).toList());
        StringWriter text = new StringWriter();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        json.writeJson(text);
        json.writeJson(bytes);

        assertThat(bytes.toString(StandardCharsets.UTF_8))
                .isEqualTo(text.toString())
                .contains("\"é511\",\"é512\"");
    }

    @Test
    void writesExactNumbersAsPlainStrings() {
        StringWriter writer = new StringWriter();
        new JsonObject()
                .put(
                        "values",
                        Arrays.asList(
                                new BigDecimal("1E+3"),
                                new BigDecimal("0.000"),
                                new BigDecimal("-1.50E-9"),
                                7L,
                                0.5,
                                null,
                                Path.of("a/b")))
                .writeJson(writer);
        assertThat(writer).hasToString("{\"values\":[\"1000\",\"0\",\"-0.0000000015\",7,0.5,null,\"a/b\"]}\n");
    }

    @Test
    void failedWriteKeepsThePreviousFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("new/report.json");
        new JsonObject().put("run", 1).writeFile(file);
        Iterable<Object> failing = () -> {
            throw new IllegalStateException("failed");
        };

        assertThatThrownBy(() -> new JsonObject().put("run", failing).writeFile(file))
                .hasMessage("failed");

        assertThat(file).hasContent("{\"run\":1}");
        assertThat(file.getParent().toFile().list()).containsExactly("report.json");
    }
}
