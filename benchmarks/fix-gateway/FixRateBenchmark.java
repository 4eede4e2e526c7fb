import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.fix.Cluster;
import io.ruthven.fix.FixGateway;
import io.ruthven.fix.GatewaySettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.ScreenLogFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/**
 * Compares the gateway's booking rate with the rate at which QuickFIX/J alone receives. Argument: an empty directory. With the
 * property {@code sessions}, measures the total rate of that many concurrent gateways instead.
 */
public final class FixRateBenchmark {
    private static final int SESSION_COUNT = Integer.getInteger("sessions", 1);
    private static final int REPORT_COUNT = SESSION_COUNT == 1 ? 1_000_000 : 200_000;
    private static final int NAME_COUNT = 1000;
    private static final int ROUND_COUNT = 6;

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), LocalClusterSettings.DEFAULT);
                RuthvenClient client = RuthvenClient.connect(cluster.getConfigFile());
                ServerSocket venue = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            cluster.start();
            for (int id = 1; id <= NAME_COUNT; id++) {
                client.submit(new PutAccount(new Account(id, "A" + id, "")));
                client.submit(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)))
                        .join();
            }
            byte[] reports = encodeReports();
            if (SESSION_COUNT > 1) {
                measureSessions(directory, cluster.getConfigFile(), reports, client);
                return;
            }
            for (int source = 1; source <= ROUND_COUNT; source++) {
                Path settings = writeSettings(directory, venue.getLocalPort(), source);
                double aloneRate = measureAlone(settings, venue, reports);
                double gatewayRate = measureGateway(settings, venue, reports, client);
                long bookedCount = client.getSummary()
                        .join()
                        .value()
                        .sources()
                        .get(source - 1)
                        .fillCount();
                if (bookedCount != REPORT_COUNT) {
                    throw new AssertionError("booked " + bookedCount + " of " + REPORT_COUNT + " reports");
                }
                System.out.printf(
                        "QuickFIX/J alone %.0f/s, gateway %.0f/s, ratio %.2f%n",
                        aloneRate, gatewayRate, gatewayRate / aloneRate);
            }
        }
    }

    /** Each gateway has its own client and source. The time includes their starts and stops. */
    private static void measureSessions(Path directory, Path configFile, byte[] reports, RuthvenClient reader)
            throws Exception {
        List<FutureTask<Double>> sessions = new ArrayList<>();
        long startNs = System.nanoTime();
        for (int index = 0; index < SESSION_COUNT; index++) {
            int source = index + 1;
            sessions.add(new FutureTask<>(() -> {
                try (RuthvenClient client = RuthvenClient.connect(configFile);
                        ServerSocket venue = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                    return measureGateway(
                            writeSettings(directory, venue.getLocalPort(), source), venue, reports, client);
                }
            }));
            new Thread(sessions.get(index)).start();
        }
        double minRate = Double.MAX_VALUE;
        for (FutureTask<Double> session : sessions) {
            minRate = Math.min(minRate, session.get());
        }
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long bookedCount = reader.getSummary().join().value().sources().stream()
                .mapToLong(totals -> totals.fillCount())
                .sum();
        if (bookedCount != (long) SESSION_COUNT * REPORT_COUNT) {
            throw new AssertionError("booked " + bookedCount + " reports");
        }
        System.out.printf("slowest gateway %.0f/s, total %.0f reports/s%n", minRate, bookedCount / seconds);
    }

    private static double measureAlone(Path settings, ServerSocket venue, byte[] reports) throws Exception {
        AtomicLong count = new AtomicLong();
        Application counter = new ApplicationAdapter() {
            @Override
            public void fromApp(Message message, SessionID sessionId) {
                count.incrementAndGet();
            }
        };
        SocketInitiator initiator = new SocketInitiator(
                counter,
                new MemoryStoreFactory(),
                new SessionSettings(settings.toString()),
                new ScreenLogFactory(false, false, false),
                new DefaultMessageFactory());
        initiator.start();
        return measureRate(venue, reports, count::get, () -> initiator.stop(true));
    }

    private static double measureGateway(Path settings, ServerSocket venue, byte[] reports, RuthvenClient client)
            throws Exception {
        FixGateway gateway = new FixGateway(GatewaySettings.load(settings), Cluster.of(client));
        FutureTask<Void> run = new FutureTask<>(() -> {
            gateway.run();
            return null;
        });
        new Thread(run).start();
        // A fill that the client retried across a leader change is acknowledged as a duplicate.
        LongSupplier acknowledgedCount =
                () -> gateway.getCounts().applied() + gateway.getCounts().duplicate();
        return measureRate(venue, reports, acknowledgedCount, () -> {
            gateway.requestStop();
            run.get();
            System.out.println(gateway.getCounts());
        });
    }

    private static double measureRate(ServerSocket venue, byte[] reports, LongSupplier count, AutoCloseable receiver)
            throws Exception {
        try (Socket socket = venue.accept();
                receiver) {
            // The first byte belongs to the receiver's logon, which must precede the response.
            socket.getInputStream().read();
            socket.getOutputStream().write(encodeMessage("A", 1, "98=0|108=30|"));
            long startNs = System.nanoTime();
            socket.getOutputStream().write(reports);
            while (count.getAsLong() < REPORT_COUNT) {
                Thread.sleep(1);
            }
            return REPORT_COUNT * 1e9 / (System.nanoTime() - startNs);
        }
    }

    private static byte[] encodeReports() {
        SplittableRandom random = new SplittableRandom(1);
        ByteArrayOutputStream reports = new ByteArrayOutputStream();
        for (int index = 0; index < REPORT_COUNT; index++) {
            String body = "37=O" + index + "|11=C" + index + "|17=E" + index + "|150=F|39=1|1=A"
                    + (1 + random.nextInt(NAME_COUNT)) + "|55=S" + (1 + random.nextInt(NAME_COUNT)) + "|54="
                    + (1 + random.nextInt(2)) + "|38=5000|32=" + (1 + random.nextInt(999)) + "|31="
                    + BigDecimal.valueOf(100 + random.nextInt(50_000), 2)
                    + "|151=4000|14=1000|6=101.25|75=20260303|60=20260303-14:30:00.123|";
            reports.writeBytes(encodeMessage("8", index + 2, body));
        }
        return reports.toByteArray();
    }

    private static byte[] encodeMessage(String type, int sequenceNumber, String body) {
        String fields = "35=" + type + "|34=" + sequenceNumber + "|49=VENUE|56=FIRM|52=20260303-14:30:00.123|" + body;
        String text = ("8=FIX.4.4|9=" + fields.length() + "|" + fields).replace('|', '\001');
        return (text + "10=%03d\001".formatted(MessageUtils.checksum(text))).getBytes(StandardCharsets.ISO_8859_1);
    }

    private static Path writeSettings(Path directory, int port, int source) throws Exception {
        return Files.writeString(
                directory.resolve("session-" + source + ".cfg"), """
                [SESSION]
                BeginString=FIX.4.4
                ConnectionType=initiator
                SocketConnectHost=127.0.0.1
                SocketConnectPort=%d
                SenderCompID=FIRM
                TargetCompID=VENUE
                SessionQualifier=%d
                NonStopSession=Y
                HeartBtInt=30
                UseDataDictionary=N
                CheckLatency=N
                FileStorePath=store-%d
                RuthvenSource=%d
                """.formatted(port, source, source, source));
    }
}
