package io.ruthven.protocol.command;

import io.ruthven.protocol.command.CommandType.Category;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The commands that one principal may submit. */
public final class CommandPermissions {
    private final Predicate<Category> allowedCategories;
    private final IntPredicate allowedSources;
    private final int shardId;

    public CommandPermissions(Predicate<Category> allowedCategories, IntPredicate allowedSources) {
        this(allowedCategories, allowedSources, 0);
    }

    /** Creates the permissions of a principal that may register and report only as shard server {@code shardId}. */
    public CommandPermissions(Predicate<Category> allowedCategories, IntPredicate allowedSources, int shardId) {
        this.shardId = shardId;
        this.allowedCategories = allowedCategories;
        this.allowedSources = allowedSources;
    }

    public boolean allowsTrade(int source) {
        return allowedCategories.test(Category.TRADE) && allowedSources.test(source);
    }

    public boolean allowsCategory(Category category) {
        return allowedCategories.test(category);
    }

    /** Returns true unless the principal is a gateway, which the source of a fill identifies. */
    public boolean needsFillAttribution() {
        return allowedCategories.test(Category.ADMINISTRATION);
    }

    public boolean allowsCommand(Command command) {
        if (command instanceof Group group) {
            return group.members().stream().allMatch(this::allowsCommand);
        }
        if (command instanceof ShardOrigin origin && origin.shardId() != shardId) {
            return false;
        }
        if (command instanceof BindIdRecipe binding) {
            return allowsTrade(binding.source());
        }
        if (command.getType() == CommandType.MARK_LOOKUP) {
            return allowedCategories.test(Category.READ) || allowedCategories.test(Category.TRADE);
        }
        if (command instanceof FinishDate finish) {
            return allowsTrade(finish.source());
        }
        return command instanceof Trade trade
                ? allowsTrade(trade.id().source())
                : allowedCategories.test(command.getType().getCategory());
    }
}
