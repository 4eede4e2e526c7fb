package io.ruthven.loadgen.workload;

/** Contract terms and typical sizes of an instrument. Prices have {@link Book#PRICE_SCALE} decimals. */
enum AssetClass {
    EQUITY(1, 100, 20_000, 8_000_000, 100_000),
    OPTION(100, 100, 2_000, 500_000, 2_000),
    FUTURE(50, 2_500, 1_000_000, 60_000_000, 500);

    final int multiplier;
    final int tickSize;
    final long minPrice;
    final long maxPrice;
    final long maxOpeningQuantity;

    AssetClass(int multiplier, int tickSize, long minPrice, long maxPrice, long maxOpeningQuantity) {
        this.multiplier = multiplier;
        this.tickSize = tickSize;
        this.minPrice = minPrice;
        this.maxPrice = maxPrice;
        this.maxOpeningQuantity = maxOpeningQuantity;
    }

    /** Assigns 70% of the instruments to equities, 20% to options and 10% to futures. */
    static AssetClass fromInstrumentIndex(int instrumentIndex) {
        return switch (instrumentIndex % 10) {
            case 7, 8 -> OPTION;
            case 9 -> FUTURE;
            default -> EQUITY;
        };
    }
}
