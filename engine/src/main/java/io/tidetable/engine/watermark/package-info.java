/** Works out a source's watermark from the times that its streams report, and doubts jumps that may be wrong dates. */
package io.tidetable.engine.watermark;
