package io.ruthven.cli.framework;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command that uses the files of a cluster, and is not its client. */
public abstract class ConfigFileCommand extends BaseCommand {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            required = true,
            defaultValue = "${env:RUTHVEN_CONFIG}",
            description = "The cluster.properties file (default: RUTHVEN_CONFIG).")
    protected Path configFile;
}
