/** The main job against any system under test. One control thread directs event loops, the verifier and background tasks. */
@NullMarked
package io.ruthven.loadgen.run;

import org.jspecify.annotations.NullMarked;
