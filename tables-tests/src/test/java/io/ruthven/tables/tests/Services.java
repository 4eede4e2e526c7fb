package io.ruthven.tables.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ruthven.tables.store.S3Settings;
import io.ruthven.tables.store.S3Store;
import io.ruthven.tables.store.S3Url;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.UUID;

/** The S3 server and PostgreSQL of {@code with-services}, which end with this JVM. */
record Services(String s3Endpoint, String postgresUrl, String postgresPassword, Process process) {
    private static final int NOT_INSTALLED_STATUS = 77;

    private static Services shared;

    static synchronized Services getShared() {
        if (shared == null) {
            shared = startServices();
        }
        return shared;
    }

    static String createS3Url() {
        return "s3://firm/" + UUID.randomUUID();
    }

    static S3Store openStore(String url, String endpoint) throws IOException {
        return S3Store.open(S3Url.parse(url), new S3Settings(URI.create(endpoint), Duration.ofSeconds(60)));
    }

    S3Store openStore(String url) throws IOException {
        return openStore(url, s3Endpoint);
    }

    String getJdbcUrl() {
        return postgresUrl + "&password=" + postgresPassword;
    }

    Connection connectToPostgres() throws SQLException {
        return DriverManager.getConnection(getJdbcUrl());
    }

    private static Services startServices() {
        // The command ends when this JVM's end of its standard input closes.
        String command =
                "echo \"$AWS_ENDPOINT_URL jdbc:postgresql://$PGHOST:$PGPORT/$PGDATABASE?user=$PGUSER $PGPASSWORD\";"
                        + " cat";
        try {
            Process process = new ProcessBuilder("./with-services", "sh", "-c", command)
                    .redirectErrorStream(true)
                    .start();
            StringBuilder output = new StringBuilder();
            BufferedReader reader = process.inputReader(UTF_8);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (line.startsWith("http://127.0.0.1:")) {
                    String[] fields = line.split(" ", -1);
                    return new Services(fields[0], fields[1], fields[2], process);
                }
                output.append(line).append('\n');
            }
            assumeTrue(process.onExit().join().exitValue() != NOT_INSTALLED_STATUS, output::toString);
            throw new IOException("with-services failed:\n" + output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
