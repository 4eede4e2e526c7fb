import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The floor of a download: a cut's length over six TCP connections, without TLS or hashing. Its server takes a PORT. */
final class RawStreams implements PeriodicCuts.Design {
    private static final int STREAM_COUNT = 6;
    private static final ExecutorService THREADS = Executors.newCachedThreadPool();

    private final List<Callable<Void>> transfers = new ArrayList<>();

    RawStreams(String[] addresses, long byteCount) throws IOException {
        for (int index = 0; index < STREAM_COUNT; index++) {
            Socket socket = openSocket(addresses[index % addresses.length]);
            byte[] buffer = new byte[(int) (byteCount / STREAM_COUNT)];
            byte[] request =
                    ByteBuffer.allocate(Integer.BYTES).putInt(buffer.length).array();
            transfers.add(() -> {
                socket.getOutputStream().write(request);
                new DataInputStream(socket.getInputStream()).readFully(buffer);
                return null;
            });
        }
    }

    interface Handler {
        void serveConnection(Socket socket) throws Exception;
    }

    public static void main(String[] arguments) throws IOException {
        byte[] block = new byte[128 << 10];
        acceptConnections(Integer.parseInt(arguments[0]), socket -> {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            while (true) {
                for (int remaining = input.readInt(); remaining > 0; remaining -= block.length) {
                    socket.getOutputStream().write(block, 0, Math.min(remaining, block.length));
                }
            }
        });
    }

    /** Serves each connection on its own thread, until the handler throws. */
    static void acceptConnections(int port, Handler handler) throws IOException {
        try (ServerSocket server = new ServerSocket(port)) {
            while (true) {
                Socket socket = server.accept();
                socket.setTcpNoDelay(true);
                THREADS.submit(() -> {
                    try (socket) {
                        handler.serveConnection(socket);
                    }
                    return null;
                });
            }
        }
    }

    static Socket openSocket(String address) throws IOException {
        String[] hostAndPort = address.split(":");
        Socket socket = new Socket(hostAndPort[0], Integer.parseInt(hostAndPort[1]));
        socket.setTcpNoDelay(true);
        return socket;
    }

    @Override
    public AutoCloseable takeCut() throws Exception {
        for (Future<Void> transfer : THREADS.invokeAll(transfers)) {
            transfer.get();
        }
        return () -> {};
    }
}
