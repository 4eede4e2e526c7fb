package io.ruthven.tables.publish;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Runs transactions on one database, and keeps the password of its URL out of every message. Thread-safe. */
final class PostgresConnections implements Closeable {
    /** The driver logs the whole URL. A logger without a reference would lose its level. */
    private static final Logger DRIVER_LOGGER = Logger.getLogger("org.postgresql");

    static {
        DRIVER_LOGGER.setLevel(Level.OFF);
    }

    private final String url;
    private final String location;
    private final Duration timeout;
    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

    @FunctionalInterface
    interface Transaction<T> {
        T runStatements(Connection connection) throws SQLException, IOException;
    }

    /** Throws {@link IllegalArgumentException} for a malformed {@code url}. */
    PostgresConnections(String url, Duration timeout) {
        this.url = url;
        this.timeout = timeout;
        location = url.replaceFirst("(?s)\\?.*", "");
        if (location.matches("(?s).*[@;&=].*") || Driver.parseURL(url, null) == null) {
            throw new IllegalArgumentException(
                    "expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME, with any further"
                            + " parameter after & and percent-encoded; the password may come from PGPASSWORD or ~/.pgpass");
        }
    }

    /** Returns the URL without its parameters. */
    String getLocation() {
        return location;
    }

    /** Commits {@code transaction} unless it throws. {@code operation} completes "cannot ..." in a message. */
    <T> T runTransaction(String operation, Transaction<T> transaction) throws IOException {
        Connection connection = idleConnections.poll();
        try {
            connection = connection == null ? openConnection() : connection;
            T result = transaction.runStatements(connection);
            connection.commit();
            idleConnections.add(connection);
            connection = null;
            return result;
        } catch (SQLException e) {
            throw new IOException(
                    "cannot " + operation + " in " + location + ": " + e.getMessage()
                            + (e.getCause() == null ? "" : " (" + e.getCause() + ")"),
                    e);
        } finally {
            if (connection != null) {
                abortConnection(connection);
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            for (Connection connection : idleConnections) {
                connection.close();
            }
        } catch (SQLException e) {
            throw new IOException("cannot disconnect from " + location + ": " + e.getMessage(), e);
        }
    }

    /** Closes the socket, also during a blocked write. The server rolls the transaction back. */
    static void abortConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new IllegalStateException("the driver refuses only a null executor", e);
        }
    }

    /** The URL's parameters override these properties. */
    private Connection openConnection() throws SQLException {
        Properties properties = new Properties();
        // One second more lets the server report its lock timeout first.
        int timeoutSeconds = (int) Math.min(Integer.MAX_VALUE / 1000, timeout.toSeconds() + 1);
        PGProperty.CONNECT_TIMEOUT.set(properties, timeoutSeconds);
        PGProperty.SOCKET_TIMEOUT.set(properties, timeoutSeconds);
        PGProperty.APPLICATION_NAME.set(properties, "ruthven");
        String password = System.getenv("PGPASSWORD");
        if (password != null) {
            PGProperty.PASSWORD.set(properties, password);
        }
        Connection connection = Objects.requireNonNull(new Driver().connect(url, properties));
        try (Statement statement = connection.createStatement()) {
            long timeoutMs = Math.min(Integer.MAX_VALUE, timeout.toMillis());
            // The second timeout releases the locks of a publisher that is paused or cut off.
            statement.execute("SET lock_timeout = " + timeoutMs + "; SET idle_in_transaction_session_timeout = "
                    + timeoutMs + "; SET default_transaction_isolation = 'read committed'");
            connection.setAutoCommit(false);
            return connection;
        } catch (SQLException e) {
            abortConnection(connection);
            throw e;
        }
    }
}
