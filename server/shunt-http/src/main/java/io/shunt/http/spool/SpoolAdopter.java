package io.shunt.http.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the files of stopped gateways into this one's directory, if its token can send them. One thread at a time calls it. */
final class SpoolAdopter {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolAdopter.class);

    private final SpoolDirectory own;
    private final List<String> clusterKeys;
    private final Supplier<CompletableFuture<Void>> tokenChecker;
    private final Consumer<List<SpoolFile>> onAdopted;
    private final Set<Path> reportedPaths = new HashSet<>();
    private @Nullable CompletableFuture<Void> tokenCheck;

    /** {@code tokenChecker} succeeds if the cluster lets this gateway store scans. */
    SpoolAdopter(
            SpoolDirectory own,
            List<String> clusterKeys,
            Supplier<CompletableFuture<Void>> tokenChecker,
            Consumer<List<SpoolFile>> onAdopted) {
        this.own = own;
        this.clusterKeys = clusterKeys;
        this.tokenChecker = tokenChecker;
        this.onAdopted = onAdopted;
    }

    /** A gateway can stop at any time, so this is called periodically. */
    void adoptFiles() {
        // Each result counts for one call, because the token can be revoked.
        boolean canStore = tokenCheck != null && tokenCheck.state() == Future.State.SUCCESS;
        tokenCheck = tokenCheck == null || tokenCheck.isDone() ? null : tokenCheck;
        try {
            for (Path sibling : own.listSiblings()) {
                adoptFiles(sibling, canStore);
            }
        } catch (IOException e) {
            reportOnce(own.path(), "cannot look for the scans of stopped gateways: " + e);
        }
    }

    private void adoptFiles(Path sibling, boolean canStore) {
        List<SpoolFile> movedFiles = new ArrayList<>();
        try (SpoolDirectory other = SpoolDirectory.tryLock(sibling)) {
            List<Path> files = other == null ? List.of() : SpoolFile.listFiles(sibling);
            if (other != null && !files.isEmpty() && mayAdopt(other, canStore)) {
                for (Path file : files) {
                    movedFiles.add(SpoolFile.open(Files.move(file, own.path().resolve(file.getFileName()))));
                }
            }
        } catch (IOException e) {
            reportOnce(sibling, "cannot take over its scans: " + e);
        }
        onAdopted.accept(movedFiles);
    }

    private boolean mayAdopt(SpoolDirectory other, boolean canStore) throws IOException {
        return switch (other.findOwner(clusterKeys)) {
            case SAME_TOKEN -> true;
            case SAME_CLUSTER -> {
                tokenCheck = canStore || tokenCheck != null ? tokenCheck : tokenChecker.get();
                yield canStore;
            }
            case OTHER_CLUSTER -> {
                reportOnce(
                        other.path(),
                        "it holds unconfirmed scans for other coordinators and another token. To send them to this cluster, delete its file \"cluster\"");
                yield false;
            }
        };
    }

    private void reportOnce(Path path, String message) {
        if (reportedPaths.add(path)) {
            LOG.warn("{}: {}", path, message);
        }
    }
}
