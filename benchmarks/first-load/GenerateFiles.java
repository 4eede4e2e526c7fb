import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** Writes unsorted files for a first load. Arguments: directory, instrument count, account count, rows per account. */
public final class GenerateFiles {
    /** A prime, so its multiples permute any count that it does not divide. */
    private static final long STRIDE = 1_000_000_007;

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createDirectories(Path.of(arguments[0]));
        int instrumentCount = Integer.parseInt(arguments[1]);
        int accountCount = Integer.parseInt(arguments[2]);
        int rowsPerAccount = Integer.parseInt(arguments[3]);
        SplittableRandom random = new SplittableRandom();
        writeFile(
                directory.resolve("instruments.csv"),
                "instrument_id,symbol,multiplier",
                instrumentCount,
                index -> (index + 1) + ",S" + index + "," + (index % 4 == 0 ? 100 : 1));
        writeFile(
                directory.resolve("accounts.csv"),
                "account_id,name,desk",
                accountCount,
                index -> (index + 1) + ",account-" + index + ",desk-" + index % 1000);
        // Each of an account's rows draws from its own range of instruments.
        int rangeLength = instrumentCount / rowsPerAccount;
        writeFile(
                directory.resolve("positions.csv"),
                "account_id,instrument_id,quantity,cash",
                (long) accountCount * rowsPerAccount,
                index -> {
                    long quantity = random.nextInt(1, 5000);
                    return (1 + index / rowsPerAccount) + ","
                            + (1 + index % rowsPerAccount * rangeLength + random.nextInt(rangeLength)) + "," + quantity
                            + ",-" + quantity * random.nextInt(500) + "." + random.nextInt(10, 100);
                });
    }

    private static void writeFile(Path file, String header, long rowCount, LongFunction<String> formatter)
            throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(header + "\n");
            for (long index = 0; index < rowCount; index++) {
                writer.write(formatter.apply(index * STRIDE % rowCount) + "\n");
            }
        }
    }
}
