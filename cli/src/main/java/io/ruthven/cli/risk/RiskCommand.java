package io.ruthven.cli.risk;

import picocli.CommandLine.Command;

/** {@code ruthven risk}. */
@Command(
        name = "risk",
        description = "Compute profit, exposure, value at risk and expected shortfall.",
        subcommands = {VarCommand.class, CombineCommand.class, WatchCommand.class})
public final class RiskCommand {}
