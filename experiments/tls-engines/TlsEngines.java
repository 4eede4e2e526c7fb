import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.ruthven.client.config.Pem;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import java.util.function.IntFunction;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.conscrypt.Conscrypt;

/** Prints the CPU time and heap allocation of wrapping and then unwrapping one record, for each TLS engine. */
public final class TlsEngines {
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int HANDSHAKE_STEP_COUNT = 20;
    private static final int ROUND_COUNT = 5;

    /** The arguments are {@code jdk}, {@code netty} or {@code conscrypt}, and a cluster's credentials directory. */
    public static void main(String[] arguments) throws Exception {
        long startNs = System.nanoTime();
        List<SSLEngine> engines = createEngines(arguments[0], Path.of(arguments[1]));
        SSLEngine client = engines.get(0);
        SSLEngine server = engines.get(1);
        completeHandshake(client, server);
        System.out.printf("%s: first handshake after %d ms%n", arguments[0], (System.nanoTime() - startNs) / 1_000_000);
        for (int recordBytes : new int[] {70, 1000, 16_000}) {
            measureRecords(client, server, recordBytes, ByteBuffer::allocate);
            measureRecords(client, server, recordBytes, ByteBuffer::allocateDirect);
        }
    }

    private static List<SSLEngine> createEngines(String name, Path credentials) throws Exception {
        char[] password = {};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        var identity = Pem.parseIdentity(Files.readString(credentials.resolve("replica-1.pem")));
        var authorities = Pem.parseCertificates(Files.readString(credentials.resolve("ca.crt")));
        store.setEntry("identity", identity, new KeyStore.PasswordProtection(password));
        store.setCertificateEntry("authority", authorities.get(0));
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, password);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        if (name.equals("netty")) {
            return List.of(
                    createNettyEngine(SslContextBuilder.forClient().trustManager(trust)),
                    createNettyEngine(SslContextBuilder.forServer(keys)));
        }
        Provider provider = name.equals("conscrypt") ? Conscrypt.newProvider() : Security.getProvider("SunJSSE");
        SSLContext context = SSLContext.getInstance("TLSv1.3", provider);
        trust = TrustManagerFactory.getInstance("PKIX", provider);
        trust.init(store);
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        List<SSLEngine> engines = List.of(context.createSSLEngine(), context.createSSLEngine());
        engines.get(0).setUseClientMode(true);
        engines.get(1).setUseClientMode(false);
        return engines;
    }

    private static SSLEngine createNettyEngine(SslContextBuilder builder) throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL_REFCNT)
                .build()
                .newEngine(UnpooledByteBufAllocator.DEFAULT, "127.0.0.1", 1);
    }

    private static void completeHandshake(SSLEngine client, SSLEngine server) throws SSLException {
        ByteBuffer toServer = ByteBuffer.allocate(BUFFER_BYTES);
        ByteBuffer toClient = ByteBuffer.allocate(BUFFER_BYTES);
        ByteBuffer received = ByteBuffer.allocate(BUFFER_BYTES);
        client.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        client.beginHandshake();
        server.beginHandshake();
        for (int step = 0; step < HANDSHAKE_STEP_COUNT; step++) {
            transferRecord(client, server, ByteBuffer.allocate(0), toServer, received);
            transferRecord(server, client, ByteBuffer.allocate(0), toClient, received);
            for (SSLEngine engine : List.of(client, server)) {
                for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                    task.run();
                }
            }
        }
    }

    private static void measureRecords(
            SSLEngine sender, SSLEngine receiver, int recordBytes, IntFunction<ByteBuffer> allocator)
            throws SSLException {
        ByteBuffer sent = allocator.apply(recordBytes);
        ByteBuffer encrypted = allocator.apply(BUFFER_BYTES);
        ByteBuffer received = allocator.apply(BUFFER_BYTES);
        int recordCount = 400_000_000 / (recordBytes + 3000);
        long bestNs = Long.MAX_VALUE;
        long allocatedBytes = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNs = THREADS.getCurrentThreadCpuTime();
            for (int index = 0; index < recordCount; index++) {
                transferRecord(sender, receiver, sent.clear().putInt(0, index), encrypted, received);
                if (received.position() != recordBytes || received.getInt(0) != index) {
                    throw new IllegalStateException("record " + index + " was not received intact");
                }
            }
            bestNs = Math.min(bestNs, THREADS.getCurrentThreadCpuTime() - startNs);
            allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        }
        System.out.printf(
                "%6d bytes, %-6s %6d ns %6d bytes allocated%n",
                recordBytes, sent.isDirect() ? "direct" : "heap", bestNs / recordCount, allocatedBytes / recordCount);
    }

    private static void transferRecord(
            SSLEngine sender, SSLEngine receiver, ByteBuffer sent, ByteBuffer encrypted, ByteBuffer received)
            throws SSLException {
        sender.wrap(sent, encrypted);
        receiver.unwrap(encrypted.flip(), received.clear());
        encrypted.compact();
    }
}
