package io.ruthven.cli.security;

import io.ruthven.cli.framework.BaseCommand;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command that edits the files of a cluster without connecting to it. */
abstract class ConfigFileCommand extends BaseCommand {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            required = true,
            defaultValue = "${env:RUTHVEN_CONFIG}",
            description = "The cluster.properties file (default: RUTHVEN_CONFIG).")
    Path configFile;
}
