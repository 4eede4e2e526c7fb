package io.ruthven.runtime.nio;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.Security;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3. It sends no close_notify, because frames make truncation evident. */
final class TlsTransport implements Transport {
    private static final String[] PROTOCOLS = {"TLSv1.3"};

    /**
     * At its key limit, the JDK's engine requests a key update for each record until one arrives, and BoringSSL closes the
     * connection after 32 requests. One request at half of the limit prevents that.
     */
    private static final long KEY_UPDATE_BYTES = findKeyLimitBytes() / 2;

    private final TcpTransport tcp;
    private final SSLEngine engine;
    private final boolean usesDirectBuffers;
    private final Runnable releaseAction;
    private final List<X509Certificate> authorities;

    /** An incomplete record, or the records that wait for a handshake task. */
    private final ByteQueue encryptedInput = new ByteQueue();

    /** Handshake records, and the records that the socket did not accept. */
    private final ByteQueue encryptedOutput = new ByteQueue();

    private HandshakeStatus status;
    private long bytesSinceKeyUpdate;

    TlsTransport(TcpTransport tcp, TlsEngine tls, boolean isClient) throws SSLException {
        this.tcp = tcp;
        engine = tls.sslEngine();
        usesDirectBuffers = tls.usesDirectBuffers();
        releaseAction = tls.releaseAction();
        authorities = tls.authorities();
        engine.setUseClientMode(isClient);
        engine.setEnabledProtocols(PROTOCOLS);
        if (isClient) {
            SSLParameters parameters = new SSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
        } else {
            engine.setNeedClientAuth(true);
        }
        engine.beginHandshake();
        status = engine.getHandshakeStatus();
    }

    @Override
    public SocketChannel getChannel() {
        return tcp.getChannel();
    }

    @Override
    public boolean read(ByteQueue input) throws IOException {
        TlsBuffers buffers = TlsBuffers.getForCurrentThread(usesDirectBuffers);
        ByteBuffer records = buffers.records().clear();
        if (!encryptedInput.isEmpty()) {
            records.put(encryptedInput.peek(Integer.MAX_VALUE));
            encryptedInput.consume(records.position());
        }
        boolean isOpen = getChannel().read(records) >= 0;
        try {
            unwrapRecords(records.flip(), buffers.plaintext(), input);
        } catch (SSLException e) {
            sendAlert(e, buffers.plaintext());
            throw describeFailure(e);
        }
        appendBytes(records, encryptedInput);
        // Records that wait for a handshake task precede the end of the stream, which the next read reports again.
        return status == HandshakeStatus.NEED_TASK || (isOpen && !engine.isInboundDone());
    }

    @Override
    public boolean write(ByteQueue output) throws IOException {
        TlsBuffers buffers = TlsBuffers.getForCurrentThread(usesDirectBuffers);
        boolean hasProgress = wrapHandshakeRecords(buffers.plaintext());
        if (!tcp.write(encryptedOutput)) {
            return false;
        }
        while (canWrap(output) && encryptedOutput.isEmpty()) {
            ByteBuffer records = buffers.records().clear();
            while (canWrap(output) && records.remaining() >= TlsBuffers.MAX_RECORD_BYTES) {
                wrapDataRecord(output, buffers.plaintext(), records);
            }
            getChannel().write(records.flip());
            appendBytes(records, encryptedOutput);
        }
        // If the engine has a record of its own to send, such as a key update, the next call resumes.
        return encryptedOutput.isEmpty() && !(hasProgress && status == HandshakeStatus.NEED_WRAP);
    }

    @Override
    public int getBufferedBytes() {
        return encryptedOutput.getSize();
    }

    @Override
    public @Nullable Runnable pollHandshakeTask() {
        return status == HandshakeStatus.NEED_TASK ? engine.getDelegatedTask() : null;
    }

    @Override
    public @Nullable X509Certificate getPeerCertificate() {
        try {
            return TlsEngine.verifyPeerCertificate(engine.getSession(), authorities);
        } catch (SSLPeerUnverifiedException e) {
            return null;
        }
    }

    @Override
    public void shrinkBuffers() {
        encryptedInput.shrink();
        encryptedOutput.shrink();
    }

    @Override
    public void releaseEngine() {
        releaseAction.run();
    }

    private void unwrapRecords(ByteBuffer records, ByteBuffer plaintext, ByteQueue input) throws SSLException {
        if (status == HandshakeStatus.NEED_TASK) {
            status = engine.getHandshakeStatus();
        }
        boolean hasProgress = true;
        while (hasProgress && status != HandshakeStatus.NEED_TASK) {
            if (status == HandshakeStatus.NEED_WRAP) {
                hasProgress = wrapHandshakeRecords(plaintext);
            } else if (records.hasRemaining() || status == HandshakeStatus.NEED_UNWRAP) {
                // After a task, BoringSSL resumes the handshake only when it is called, with or without a record.
                hasProgress = applyResult(engine.unwrap(records, plaintext.clear()));
                requestKeyUpdateIfDue(plaintext.position());
                appendBytes(plaintext.flip(), input);
            } else {
                hasProgress = false;
            }
        }
    }

    private void requestKeyUpdateIfDue(int receivedByteCount) throws SSLException {
        bytesSinceKeyUpdate += receivedByteCount;
        if (bytesSinceKeyUpdate >= KEY_UPDATE_BYTES
                && !usesDirectBuffers
                && status == HandshakeStatus.NOT_HANDSHAKING) {
            bytesSinceKeyUpdate = 0;
            engine.beginHandshake();
            status = engine.getHandshakeStatus();
        }
    }

    /** Returns the lowest limit in the security property {@code jdk.tls.keyLimits}, whose default is 2^37. */
    private static long findKeyLimitBytes() {
        return Pattern.compile("(?i)KeyUpdate +(2\\^)?(\\d{1,18})")
                .matcher(String.valueOf(Security.getProperty("jdk.tls.keyLimits")))
                .results()
                .mapToLong(limit -> limit.group(1) == null
                        ? Long.parseLong(limit.group(2))
                        : (long) Math.pow(2, Double.parseDouble(limit.group(2))))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private boolean canWrap(ByteQueue output) {
        return status == HandshakeStatus.NOT_HANDSHAKING && !output.isEmpty();
    }

    private void wrapDataRecord(ByteQueue output, ByteBuffer plaintext, ByteBuffer records) throws SSLException {
        plaintext.clear().put(output.peek(TlsBuffers.MAX_PLAINTEXT_BYTES));
        SSLEngineResult result = engine.wrap(plaintext.flip(), records);
        output.consume(result.bytesConsumed());
        if (!applyResult(result)) {
            throw new SSLException("the TLS engine accepts no data: its status is " + result.getStatus());
        }
    }

    /** Queues the engine's own records. Returns false if it asks to wrap but produces nothing, as a closed one may. */
    private boolean wrapHandshakeRecords(ByteBuffer scratch) throws SSLException {
        boolean hasProgress = true;
        while (hasProgress && status == HandshakeStatus.NEED_WRAP) {
            hasProgress = applyResult(engine.wrap(ByteBuffer.allocate(0), scratch.clear()));
            appendBytes(scratch.flip(), encryptedOutput);
        }
        return hasProgress;
    }

    /** Returns true if the operation moved a byte or changed the handshake status. */
    private boolean applyResult(SSLEngineResult result) throws SSLException {
        boolean hasMovedBytes = result.bytesConsumed() + result.bytesProduced() > 0;
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW && !hasMovedBytes) {
            throw new SSLException("TLS record exceeds the limit of " + TlsBuffers.MAX_RECORD_BYTES + " bytes");
        }
        HandshakeStatus previous = status;
        status = result.getHandshakeStatus();
        if (status == HandshakeStatus.FINISHED) {
            status = engine.getHandshakeStatus();
        }
        return hasMovedBytes || status != previous;
    }

    /** Tells the peer why the handshake failed. */
    private void sendAlert(SSLException failure, ByteBuffer scratch) {
        try {
            status = HandshakeStatus.NEED_WRAP;
            wrapHandshakeRecords(scratch);
            tcp.write(encryptedOutput);
        } catch (IOException e) {
            failure.addSuppressed(new IOException("cannot send the TLS alert", e));
        }
    }

    /** BoringSSL's engine states only in the exception's cause why it rejected a certificate. */
    private static SSLException describeFailure(SSLException failure) {
        return failure.getCause() instanceof CertificateException cause
                ? new SSLException(cause.getMessage(), failure)
                : failure;
    }

    private static void appendBytes(ByteBuffer source, ByteQueue target) {
        int byteCount = source.remaining();
        if (byteCount > 0) {
            target.reserve(byteCount).put(source);
            target.commit(byteCount);
        }
    }
}
