import io.ruthven.export.CsvExporter;
import io.ruthven.export.ParquetExporter;
import io.ruthven.protocol.cut.Cut;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;

/** Writes DIRECTORY/sample.cut. Then exports it once for each format name on standard input, and prints the time. */
final class ExportBenchmark {
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        Cut cut = new SampleBook().renderCut();
        try (OutputStream output = Files.newOutputStream(directory.resolve("sample.cut"))) {
            cut.writeTo(output);
        }
        for (Scanner formats = new Scanner(System.in); formats.hasNextLine(); ) {
            String format = formats.nextLine();
            Path file = directory.resolve("warm." + format);
            long startNs = System.nanoTime();
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
                if (format.equals("csv")) {
                    CsvExporter.exportCut(cut, output);
                } else {
                    ParquetExporter.exportCut(cut, output);
                }
            }
            System.out.println((System.nanoTime() - startNs) / 1e6);
        }
    }
}
