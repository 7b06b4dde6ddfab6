# Ctrl-C during a kernel's compilation printed a traceback, and was ignored

Found during the speed work, by a model.

**Symptom.** Of 25 processes that got SIGINT while they compiled the listed kernels, 4 printed "Exception ignored on calling ctypes callback function" and went on. SIGTERM unwinds a command in the same way.

**Cause.** Python handles a signal that arrives during LLVM's code generation in the next Python code, which is a ctypes callback of llvmlite. An exception cannot leave such a callback.

**Fix.** During a compilation, `sys.unraisablehook` keeps an ignored KeyboardInterrupt or SystemExit, which is raised when that kernel is compiled. Blocking the signals instead would delay every Ctrl-C by up to 8 s.

**Test.** `test_interrupt_in_a_callback_of_llvm_ends_the_program_without_a_traceback`.
