package io.ruthven.cli.security;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialCommandTest {
    private static final String ADDRESSES = "a.invalid:7000,b.invalid:7000,c.invalid:7000";

    @TempDir
    Path directory;

    @Test
    void initImpliesTlsOffLoopbackAndNeverOverwrites() {
        CommandResult created = runCommand("init", "--directory", directory, "--addresses", ADDRESSES, "--json")
                .assertExitStatus(0);
        assertThat(created.getJson().get("tls").asBoolean()).isTrue();
        assertThat(runCommand("init", "--directory", directory, "--addresses", ADDRESSES)
                        .assertExitStatus(2)
                        .err())
                .contains("already exists");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            g --role gateway | role gateway requires sources
            g --role gateway --sources 9-1 | '9-1' is not a source
            g --role trader | role 'trader' is not one of
            ../g --role reader | principal name '../g'
            replica-2 --role reader | role replica
            admin --role reader | already exists
            """, quoteCharacter = '"')
    void refusesInvalidPrincipal(String arguments, String expected) {
        runCommand("init", "--directory", directory, "--addresses", "localhost:7000")
                .assertExitStatus(0);
        Object[] command = Stream.concat(
                        Stream.of("credential", "issue", "--config", getConfigFile()),
                        Stream.of(arguments.split(" ", -1)))
                .toArray();
        assertThat(runCommand(command).assertExitStatus(2).err()).contains(expected);
    }

    @Test
    void listsPrincipalsWithoutSecrets() throws IOException {
        runCommand("init", "--directory", directory, "--addresses", "localhost:7000")
                .assertExitStatus(0);
        assertThat(runCommand("credential", "list", "--config", getConfigFile())
                        .assertExitStatus(0)
                        .out())
                .contains("admin", "replica-1")
                .doesNotContain(Files.readString(directory.resolve("credentials/admin.token"))
                        .strip());
    }

    @Test
    void registersCertificatesOfExternalAuthority() {
        runCommand("init", "--directory", directory.resolve("firm"), "--addresses", ADDRESSES)
                .assertExitStatus(0);
        Path issued = directory.resolve("firm/credentials");
        runCommand(
                        "init",
                        "--directory",
                        directory,
                        "--addresses",
                        ADDRESSES,
                        "--ca-certificate",
                        issued.resolve("ca.crt"))
                .assertExitStatus(0);
        assertThat(directory.resolve("credentials/ca.crt")).hasSameTextualContentAs(issued.resolve("ca.crt"));

        assertThat(registerReplica("replica-2", issued.resolve("replica-1.pem"))
                        .assertExitStatus(2)
                        .err())
                .contains("CN=replica-2");
        registerReplica("replica-1", issued.resolve("replica-1.pem")).assertExitStatus(0);
        assertThat(runCommand("credential", "list", "--config", getConfigFile(), "--json")
                        .getJson()
                        .findValuesAsString("principal"))
                .containsExactly("replica-1");
    }

    @Test
    void revocationReachesARegistryBehindASymbolicLink() throws IOException {
        runCommand("init", "--directory", directory, "--addresses", "localhost:7000")
                .assertExitStatus(0);
        runCommand("credential", "issue", "risk-desk", "--role", "reader", "--config", getConfigFile())
                .assertExitStatus(0);
        Path link = directory.resolve("credentials/principals.conf");
        Path registry = Files.move(link, directory.resolve("distributed.conf"));
        Files.createSymbolicLink(link, registry);

        runCommand("credential", "revoke", "risk-desk", "--config", getConfigFile())
                .assertExitStatus(0);

        assertThat(registry).content().contains("admin").doesNotContain("risk-desk");
        assertThat(link).isSymbolicLink();
    }

    private CommandResult registerReplica(String name, Path certificate) {
        return runCommand(
                "credential",
                "issue",
                name,
                "--role",
                "replica",
                "--certificate",
                certificate,
                "--config",
                getConfigFile());
    }

    private Path getConfigFile() {
        return directory.resolve("cluster.properties");
    }
}
