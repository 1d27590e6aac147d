package io.shunt.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.PackageChunk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The packages that a worker is receiving or sending. Nothing is synced: a package is checked against its hash before use. Calls block. */
final class ScorerPackageStore {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerPackageStore.class);

    /** Every kept version, and an upload, can be in transit at once. */
    private static final int MAX_PARTIAL_COUNT = Limits.MAX_PUBLISHED_SCORER_VERSION_COUNT + 3;

    private static final String PARTIAL_SUFFIX = ".partial";

    private final FileScorerArchive archive;
    private final Path directory;

    /** A package that this worker has written. */
    record PackageFile(Path path, ByteString sha256, long byteCount) {}

    ScorerPackageStore(FileScorerArchive archive) {
        this.archive = archive;
        directory = archive.getTransferDirectory();
    }

    /** Appends {@code chunk} if it continues the stored part of its package, and returns the size of that part. */
    long appendChunk(PackageChunk chunk) throws IOException {
        Path file = getPartialFile(chunk);
        if (!Files.exists(file)) {
            Files.createDirectories(directory);
            deleteOldestPartialFiles();
            Files.createFile(file);
        }
        if (Files.size(file) == chunk.getOffset()) {
            Files.write(file, chunk.getData().toByteArray(), StandardOpenOption.APPEND);
        }
        return Files.size(file);
    }

    private void deleteOldestPartialFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path file : paths.filter(path -> path.toString().endsWith(PARTIAL_SUFFIX))
                    .sorted(Comparator.comparingLong(path -> -path.toFile().lastModified()))
                    .skip(MAX_PARTIAL_COUNT - 1)
                    .toList()) {
                Files.delete(file);
            }
        }
    }

    /**
     * Moves the complete package of {@code chunk} into the archive, which keeps an intact copy that it has of the same digest.
     *
     * @param fetchedDigest the digest under which another worker has the package, or null for an upload
     * @throws ShuntException if the package is invalid. It is deleted in any case
     */
    ScorerArchive.Version installPackage(PackageChunk chunk, @Nullable Long fetchedDigest) throws IOException {
        Path file = getPartialFile(chunk);
        Path unpackedDirectory = directory.resolve("unpacked");
        try {
            if (!Sha256.hashFile(file).equals(chunk.getSha256())) {
                throw ShuntException.invalidArgument("the bytes of the scorer package do not have its sha256");
            }
            DirectoryTrees.delete(unpackedDirectory);
            Files.createDirectories(unpackedDirectory);
            List<ScorerConfig> scorers =
                    ScorerPackages.unpackScorers(file, unpackedDirectory, Limits.MAX_SCORER_PACKAGE_BYTES);
            ScorerArchive.Version unpacked = ScorerDigests.describeVersion(scorers, unpackedDirectory);
            return archive.addPackagedVersion(
                    unpacked, selectDigest(unpacked, fetchedDigest), /* isUpload= */ fetchedDigest == null);
        } finally {
            Files.deleteIfExists(file);
            DirectoryTrees.delete(unpackedDirectory);
        }
    }

    /** Returns the digest under which {@link #installPackage} stores {@code version}. */
    static long selectDigest(ScorerArchive.Version version, @Nullable Long fetchedDigest) {
        return fetchedDigest != null && version.isTransferableAs(fetchedDigest) ? fetchedDigest : version.digest();
    }

    /** Returns the hash with which {@code version} is published, which is empty before cluster version 7. It does not block. */
    ByteString getPublishedHash(ScorerArchive.Version version) {
        return archive.usesContentHashes() ? version.contentHash() : ByteString.EMPTY;
    }

    boolean mayHaveVersion(long digest) {
        return archive.hasDirectory(digest);
    }

    /** Packs the version {@code digest}, unless the archive has no intact copy. */
    Optional<PackageFile> createPackage(long digest) throws IOException {
        Optional<ScorerArchive.Version> version = findIntactVersion(digest);
        if (version.isEmpty() || !version.get().isTransferableAs(digest)) {
            return Optional.empty();
        }
        Path file = Files.createDirectories(directory).resolve(KeptScorerVersions.formatDigest(digest) + ".zip");
        ScorerPackages.writePackage(version.get(), file);
        return Optional.of(new PackageFile(file, Sha256.hashFile(file), Files.size(file)));
    }

    private Optional<ScorerArchive.Version> findIntactVersion(long digest) {
        try {
            return archive.findVersion(digest);
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "Cannot read the copy of scorer_digest={}: {}",
                    KeptScorerVersions.formatDigest(digest),
                    e.toString());
            return Optional.empty();
        }
    }

    /** An {@code offset} from another worker's package can be past the end of this one. */
    static PackageChunk readChunk(PackageFile file, long offset) throws IOException {
        long startOffset = Math.clamp(offset, 0, file.byteCount());
        try (InputStream input = Files.newInputStream(file.path())) {
            input.skipNBytes(startOffset);
            return PackageChunk.newBuilder()
                    .setSha256(file.sha256())
                    .setByteCount(file.byteCount())
                    .setOffset(startOffset)
                    .setData(UnsafeByteOperations.unsafeWrap(input.readNBytes(PackageChunks.MAX_DATA_BYTES)))
                    .build();
        }
    }

    private Path getPartialFile(PackageChunk chunk) {
        return directory.resolve(HexFormat.of().formatHex(chunk.getSha256().toByteArray()) + "-" + chunk.getByteCount()
                + PARTIAL_SUFFIX);
    }
}
