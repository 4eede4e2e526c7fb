package io.ruthven.runtime.nio;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3. It sends no close_notify, because frames make truncation evident. */
final class TlsTransport implements Transport {
    private static final String[] PROTOCOLS = {"TLSv1.3"};
    private static final String[] CIPHER_SUITES = {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"};
    private static final int WRITE_BATCH_BYTES = 128 << 10;

    private final TcpTransport tcp;
    private final SSLEngine engine;
    private final ByteQueue encryptedInput = new ByteQueue();
    private final ByteQueue encryptedOutput = new ByteQueue();
    private final ByteQueue noPlaintext = new ByteQueue();
    private final int maxRecordBytes;
    private HandshakeStatus status;

    TlsTransport(TcpTransport tcp, SSLEngine engine, boolean isClient) throws SSLException {
        this.tcp = tcp;
        this.engine = engine;
        engine.setUseClientMode(isClient);
        engine.setNeedClientAuth(true);
        engine.setEnabledProtocols(PROTOCOLS);
        engine.setEnabledCipherSuites(CIPHER_SUITES);
        engine.beginHandshake();
        maxRecordBytes = engine.getSession().getPacketBufferSize();
        status = engine.getHandshakeStatus();
    }

    @Override
    public SocketChannel getChannel() {
        return tcp.getChannel();
    }

    @Override
    public boolean read(ByteQueue input) throws IOException {
        boolean isOpen = tcp.read(encryptedInput);
        try {
            status = engine.getHandshakeStatus();
            boolean hasProgress = true;
            while (hasProgress && status != HandshakeStatus.NEED_TASK) {
                hasProgress = status == HandshakeStatus.NEED_WRAP ? wrapRecord(noPlaintext) : unwrapRecord(input);
            }
        } catch (SSLException e) {
            sendAlert(e);
            throw e;
        }
        // Records that wait for a handshake task precede the end of the stream, which the next read reports again.
        return status == HandshakeStatus.NEED_TASK || (isOpen && !engine.isInboundDone());
    }

    @Override
    public boolean write(ByteQueue output) throws IOException {
        boolean hasProgress = true;
        while (hasProgress) {
            while (hasProgress && encryptedOutput.getSize() < WRITE_BATCH_BYTES) {
                boolean hasRecord = status == HandshakeStatus.NEED_WRAP
                        || (status == HandshakeStatus.NOT_HANDSHAKING && !output.isEmpty());
                hasProgress = hasRecord && wrapRecord(output);
            }
            if (!tcp.write(encryptedOutput)) {
                return false;
            }
        }
        return true;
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
            return (X509Certificate) engine.getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException e) {
            return null;
        }
    }

    @Override
    public void shrinkBuffers() {
        tcp.shrinkBuffers();
        encryptedInput.shrink();
        encryptedOutput.shrink();
    }

    private boolean wrapRecord(ByteQueue plaintext) throws SSLException {
        SSLEngineResult result = engine.wrap(plaintext.peek(maxRecordBytes), encryptedOutput.reserve(maxRecordBytes));
        return applyResult(result, plaintext, encryptedOutput);
    }

    private boolean unwrapRecord(ByteQueue plaintext) throws SSLException {
        if (encryptedInput.isEmpty()) {
            return false;
        }
        SSLEngineResult result =
                engine.unwrap(encryptedInput.peek(Integer.MAX_VALUE), plaintext.reserve(maxRecordBytes));
        return applyResult(result, encryptedInput, plaintext);
    }

    /** Returns true if the operation moved any byte. */
    private boolean applyResult(SSLEngineResult result, ByteQueue source, ByteQueue target) throws SSLException {
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
            throw new SSLException("TLS record exceeds the limit of " + maxRecordBytes + " bytes");
        }
        source.consume(result.bytesConsumed());
        target.commit(result.bytesProduced());
        status = result.getHandshakeStatus();
        if (status == HandshakeStatus.FINISHED) {
            status = engine.getHandshakeStatus();
        }
        return result.bytesConsumed() + result.bytesProduced() > 0;
    }

    /** Tells the peer why the handshake failed. */
    private void sendAlert(SSLException failure) {
        try {
            wrapRecord(noPlaintext);
            tcp.write(encryptedOutput);
        } catch (IOException e) {
            failure.addSuppressed(new IOException("cannot send the TLS alert", e));
        }
    }
}
