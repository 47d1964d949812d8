/** Decides how much of which input each epoch takes, and how fresh the committed epoch is. */
package io.tidetable.core.controller.input;
