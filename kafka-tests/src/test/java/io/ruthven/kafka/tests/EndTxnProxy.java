package io.ruthven.kafka.tests;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A proxy of Kafka's protocol. Once armed, it holds each EndTxn request until the producer asks for a new epoch, and delivers
 * them to the broker during the next transaction, before its position.
 */
final class EndTxnProxy implements AutoCloseable {
    private enum State {
        FORWARDING,
        HOLDING,
        AWAITING_NEXT_TRANSACTION,
        DELIVERED
    }

    private interface Task {
        void run() throws IOException;
    }

    private final ServerSocket listener;
    private final int brokerPort;
    private final List<byte[]> heldRequests = new ArrayList<>();
    private State state = State.FORWARDING;

    EndTxnProxy(int port, int brokerPort) throws IOException {
        this.brokerPort = brokerPort;
        listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        startThread(() -> {
            while (!listener.isClosed()) {
                Socket client = listener.accept();
                startThread(() -> forwardRequests(client));
            }
        });
    }

    String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    synchronized void holdEndTxn() {
        state = State.HOLDING;
    }

    synchronized boolean isHoldingRequest() {
        return !heldRequests.isEmpty();
    }

    synchronized boolean hasDelivered() {
        return state == State.DELIVERED;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardRequests(Socket client) throws IOException {
        try (client;
                Socket broker = connectToBroker()) {
            client.setTcpNoDelay(true);
            startThread(() -> {
                try (client) {
                    broker.getInputStream().transferTo(client.getOutputStream());
                }
            });
            while (true) {
                byte[] request = readFrame(client);
                if (admitRequest(request)) {
                    broker.getOutputStream().write(request);
                }
            }
        }
    }

    /** Returns whether to forward {@code request} now. */
    private synchronized boolean admitRequest(byte[] request) throws IOException {
        ApiKeys type = ApiKeys.forId(ByteBuffer.wrap(request).getShort(Integer.BYTES));
        if (state == State.HOLDING && type == ApiKeys.END_TXN) {
            heldRequests.add(request);
            return false;
        }
        if (state == State.HOLDING && type == ApiKeys.INIT_PRODUCER_ID && !heldRequests.isEmpty()) {
            state = State.AWAITING_NEXT_TRANSACTION;
        } else if (state == State.AWAITING_NEXT_TRANSACTION && type == ApiKeys.TXN_OFFSET_COMMIT) {
            try (Socket broker = connectToBroker()) {
                for (byte[] held : heldRequests) {
                    broker.getOutputStream().write(held);
                    readFrame(broker);
                }
            }
            state = State.DELIVERED;
        }
        return true;
    }

    private Socket connectToBroker() throws IOException {
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort);
        broker.setTcpNoDelay(true);
        return broker;
    }

    /** Returns a frame with its length prefix. */
    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int length = input.readInt();
        byte[] frame =
                ByteBuffer.allocate(Integer.BYTES + length).putInt(length).array();
        input.readFully(frame, Integer.BYTES, length);
        return frame;
    }

    private static void startThread(Task task) {
        Thread thread = new Thread(() -> {
            try {
                task.run();
            } catch (IOException closed) {
                // Either side may close its connection at any time.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
