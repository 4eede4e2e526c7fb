import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes one JSON fill per record, with UUID fill IDs and keys with a Zipf exponent of about 1. */
public final class Produce {
    private static final int ACCOUNT_COUNT = 40_000;
    private static final int INSTRUMENT_COUNT = 12_000;

    private Produce() {}

    /** The arguments are the topic, its partition count, the fill count, "ids" or "names", and a file for the total quantity. */
    public static void main(String[] arguments) throws IOException {
        int partitionCount = Integer.parseInt(arguments[1]);
        boolean usesNames = arguments[3].equals("names");
        SplittableRandom random = new SplittableRandom();
        long totalQuantity = 0;
        Map<String, Object> settings =
                Map.of("bootstrap.servers", System.getenv("KAFKA"), "batch.size", 262_144, "compression.type", "lz4");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int index = Integer.parseInt(arguments[2]); index > 0; index--) {
                int accountId = (int) Math.pow(ACCOUNT_COUNT, random.nextDouble());
                int instrumentId = (int) Math.pow(INSTRUMENT_COUNT, random.nextDouble());
                int quantity = random.nextInt(1, 1000) * (random.nextBoolean() ? 1 : -1);
                totalQuantity += quantity;
                String keys = usesNames
                        ? "\"account_name\":\"A" + accountId + "\",\"symbol\":\"S" + instrumentId + "\""
                        : "\"account_id\":" + accountId + ",\"instrument_id\":" + instrumentId;
                String value = "{\"trade_date\":\"2024-01-31\",\"source\":1,\"fill_id\":\""
                        + new UUID(random.nextLong(), random.nextLong()) + "\"," + keys + ",\"quantity\":\"" + quantity
                        + "\",\"price\":\"" + random.nextInt(1, 500) + "." + random.nextInt(10, 100) + "\"}";
                producer.send(new ProducerRecord<>(arguments[0], index % partitionCount, null, value));
            }
        }
        Files.writeString(Path.of(arguments[4]), totalQuantity + "\n");
    }
}
