package io.shunt.node.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Sets flags of the running JVM. The management API cannot set those of the compilers, so this class finds them as the JDK's
 * serviceability agent does: in the tables in which HotSpot describes its own structures.
 */
@SuppressWarnings("restricted")
final class JvmFlags {
    private static final String FLAG_STRUCT = "JVMFlag";

    /** {@code JVMFlag::TYPE_intx}, which has 64 bits. */
    private static final int INTX_TYPE = 3;

    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final SymbolLookup symbols = SymbolLookup.libraryLookup(
            Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm")), Arena.global());
    private final Map<String, Long> valueAddressByName = new HashMap<>();

    JvmFlags() {
        Map<String, Long> locationByField = readFieldLocations();
        long nameOffset = requireNonNull(locationByField.get("_name"));
        long typeOffset = requireNonNull(locationByField.get("_type"));
        long valueOffset = requireNonNull(locationByField.get("_addr"));
        long flagSize = readFlagSize();
        for (long flag = readLong(requireNonNull(locationByField.get("flags")));
                readLong(flag + nameOffset) != 0;
                flag += flagSize) {
            if (MEMORY.get(JAVA_INT, flag + typeOffset) == INTX_TYPE) {
                valueAddressByName.put(readString(flag + nameOffset), readLong(flag + valueOffset));
            }
        }
    }

    /** The JVM's range for the flag does not apply. */
    void setValue(String name, long value) {
        Long address = valueAddressByName.get(name);
        if (address == null) {
            throw new IllegalArgumentException("this JVM has no flag of the type intx with name=" + name);
        }
        MEMORY.set(JAVA_LONG, address, value);
    }

    /** Returns the offset of each field of {@link #FLAG_STRUCT}, or its address if it is static. */
    private Map<String, Long> readFieldLocations() {
        long stride = readSymbol("gHotSpotVMStructEntryArrayStride");
        long typeOffset = readSymbol("gHotSpotVMStructEntryTypeNameOffset");
        Map<String, Long> locationByField = new HashMap<>();
        for (long entry = readSymbol("gHotSpotVMStructs"); readLong(entry + typeOffset) != 0; entry += stride) {
            if (isFlagStruct(entry + typeOffset)) {
                boolean isStatic = MEMORY.get(JAVA_INT, entry + readSymbol("gHotSpotVMStructEntryIsStaticOffset")) != 0;
                String locationSymbol =
                        isStatic ? "gHotSpotVMStructEntryAddressOffset" : "gHotSpotVMStructEntryOffsetOffset";
                locationByField.put(
                        readString(entry + readSymbol("gHotSpotVMStructEntryFieldNameOffset")),
                        readLong(entry + readSymbol(locationSymbol)));
            }
        }
        return locationByField;
    }

    private long readFlagSize() {
        long stride = readSymbol("gHotSpotVMTypeEntryArrayStride");
        long nameOffset = readSymbol("gHotSpotVMTypeEntryTypeNameOffset");
        for (long entry = readSymbol("gHotSpotVMTypes"); readLong(entry + nameOffset) != 0; entry += stride) {
            if (isFlagStruct(entry + nameOffset)) {
                return readLong(entry + readSymbol("gHotSpotVMTypeEntrySizeOffset"));
            }
        }
        throw new IllegalStateException("this JVM does not describe type=" + FLAG_STRUCT);
    }

    private long readSymbol(String name) {
        return readLong(symbols.findOrThrow(name).address());
    }

    private static boolean isFlagStruct(long namePointerAddress) {
        return readString(namePointerAddress).equals(FLAG_STRUCT);
    }

    private static String readString(long pointerAddress) {
        return MEMORY.getString(readLong(pointerAddress));
    }

    private static long readLong(long address) {
        return MEMORY.get(JAVA_LONG, address);
    }
}
